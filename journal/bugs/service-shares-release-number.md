# service-shares-release-number: one call of a browser's .wasm file made every service of its deploy answer 404

**Found by** an independent tester of the clients.

**Showed.** With no fault, a stranger called a deployed `.wasm` file that is no service. Each service of the same deploy then got 404, "an ordinary object, and
no service", at every box: 12 calls of 12.

**Cause.** A box remembers what can't be run, and did so by version number. All the names that a release changes share one.

**Fix.** It goes by the file that holds the bytes, as the memory of what is a module did already. The services keep nothing else by version alone.

**Test.** `TestAFileThatIsNoServiceSaysNothingOfTheOthersInItsRelease` in `internal/service`, which fails without the fix. The tester's script passes.

**Cost.** None.

**Attack.** An independent tester deployed two services and two `.wasm` files that are none to real boxes, swapped two of
their names in a second release, and rolled back. All 15 calls were answered rightly.
