# 976. Frames that said nothing kept a watch from failing over

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, with an office that followed a script.

**How it showed.** An office sent only a block's header, every 5 s. The watch gave neither news nor an outage for as long as the test ran, which was 55 s.

**Cause.** Silence was counted from the last byte.

**Fix.** It is counted from the last pong, record or step, and a step must lead to a later epoch.

**What is left.** An office that lies in its pongs can still leave trades out, as it can in a listing. A false position in a pong can also reach a stored cursor, which a later watch refuses if it lies past the end of the ledger.

**Tests.** `TestTheSlowestFailoverTakesUnder75Seconds`.
