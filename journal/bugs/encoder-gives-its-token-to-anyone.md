# encoder-gives-its-token-to-anyone: the guide's ffmpeg command checked no certificate

**Found by** an independent check.

**Showed.** ffmpeg 5.1 sent its bearer token to a server with a self-signed certificate for another name, even with `-tls_verify 1`.

**Cause.** Its HLS output does not pass that option on to the connections that it opens. The guide said that HTTPS straight to the box worked.

**Fix.** The guide has socat make the connection, and check the name. It also adds `-ignore_io_errors 1`, without which ffmpeg ends when its box restarts.

**Test.** `TestTheGuidesEncoderGivesItsTokenOnlyToTheRightServer` in `lab/e2e/tools` runs the guide's own lines.

**Cost.** One more process on the encoder.
