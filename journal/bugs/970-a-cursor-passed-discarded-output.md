# 970. A cursor passed trades that nobody had got

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, on real processes.

**How it showed.** `sealed inbox --follow --cursor FILE` with its standard output closed exited with 0, and moved the cursor past all eight trades.

**Cause.** Go opens the null device in place of a closed standard output, so every write succeeded.

**Fix.** With `--cursor`, the command refuses to start if its output is the null device.

**Tests.** The transcript `follow.txt`.
