# 1513. A holder could check the terms without its audit key

**Status: fixed.**

**Found by.** It was known from [986](986-a-proposal-could-divert-the-audit-key.md), by a model.

**How it showed.** By reading: a holder who left out `--audit-key` saw `genesis check` succeed on terms that named the assembler's audit key.

**Cause.** The flag was optional, and the command succeeded with nothing to compare.

**Fix.** `genesis check --terms` fails for terms with an audit key if it is given neither a descriptor nor that key.

**Cost.** The command cannot tell a holder who is also an operator from any other operator. Nor can `sign`, which has no network, tell whether grant keys were copied from the proposal. The guides remain the only guard against those two slips.

**Test.** The transcript `audit_key_founding.txt`.
