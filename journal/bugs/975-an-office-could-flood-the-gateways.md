# 975. An office could have its watchers flood the gateways

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, with an office that followed a script.

**How it showed.** An office sent two true old committees in turn. One watcher called the gateways 4,886 times in 4 s, and reported nothing.

**Cause.** An old committee is confirmed by the sitting dealers, and nothing bounded how often.

**Fix.** A watch has no committee confirmed twice. After three confirmations that bring no trade of its own, it leaves the office and backs off.

**Tests.** `TestAnOfficeCannotHaveAPushReaderFloodTheGateways`.
