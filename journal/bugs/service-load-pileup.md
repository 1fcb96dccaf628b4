# service-load-pileup: calls to ordinary .wasm files piled their bytes up in the box

**Found by** the independent reviews of `903b918`.

**Showed.** A stranger called 24 public `.wasm` files in turn, and hung up. 743 calls in 10 s took a box's own process to 2 GB.

**Cause.** Each call evicted a name that was still loading, but the load went on. It read its whole module before it queued for one of the
two compilers. Nothing remembered that a version was no service.

**Fix.** A load ends with its copy. It takes a compiler's place before it fetches the module, so at most two are in memory. A module whose
head exports no `_start` is refused from that head, with no compile. The last 1,024 versions that failed by their own fault are remembered.

**Test.** `TestCallsThatHangUpLeaveNoLoadsPilingUp` and `TestAModuleThatIsNoServiceIsCompiledOnceAtMost` in `internal/service`, which fail
without the fix. The case passes.

**Cost.** A first load reads the module's first 256 KiB twice.

**Attack.** An independent check reran the case, and found that the fix let [slow modules keep the
compilers](slow-module-keeps-a-compiler.md). That is mended.
