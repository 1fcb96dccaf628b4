# home-lists-its-own-address-as-a-venues: a stolen home could have its own address listed as a venue's

**Found by** an independent review of changed tests.

**Showed.** In a test, the leader saw the hidden box at its home's address.

**Cause.** A home knows the ticket of a dial that it arranges, and could present that itself.

**Fix.** An address counts only from a dial whose ticket no home has seen.

**Test.** `TestANATRelayThatPresentsATicketItselfIsNotTakenForTheHiddenBoxsAddress` in `internal/transport/mesh`.

**Cost.** One more dial for such a connection.
