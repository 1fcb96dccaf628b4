# service-goes-by-its-boxs-wrong-clock: an order went to a folder that was closed an hour ago

**Found by** an independent check of clients' records.

**Showed.** A box whose wall clock was an hour slow knew so, but told its services that time.

**Cause.** The guest's clock, and the keys of appends, went by the machine's.

**Fix.** Both go by the network's date, and so do the dates of files that a call is writing.

**Test.** `TestAServiceIsToldTheNetworksDateAndNotItsMachines` in `internal/service`, and `TestAnAppendsKeyHasTheNetworksDate` in `internal/service/transact`.

**Cost.** None.
