# hls-lags-on-busy-cores: the test of hls.js's delay fails when other programs have the cores

**Found by** a run of `go test ./...` on a shared machine, in which the player was 3.2 s behind.

**Cause.** The encoder, eight boxes and Chromium all wait for cores. Beside 60 busy loops on four, the player was 5.3 s behind, and the boxes' threads ran for 3 s and waited for 82. Without the loops it was 1.6 s behind.

**Fix.** No box can keep a delay with no CPU, so the delay is a benchmark's figure, `BenchmarkHLSJSBehindTheEncoder`. Watching again after a starved spell was tried first, and dropped as a rerun until the test passes.

**Test.** `TestHLSJSPlaysALowLatencyStreamByBlockingReloadsAtAFarSite` asks for as much play as before, with no error, and for no speed.
