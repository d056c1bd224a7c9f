# 1840. An office that died in a COPY kept the next one out

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** An office reached PostgreSQL through PgBouncer, and its machine died during a `COPY`. After 100 s the next office still waited for the dead session's lock.

**Cause.** That session is active, so the limit on idle transactions does not apply, and its keepalives reach only the pooler.

**Fix.** An office that finds the lock taken ends the session that holds it, if that has been in one statement for 20 s and is waiting for its client. The next office was ready after 21 s.
The tester had suggested a `statement_timeout`. We did not try it, since it would cover only `COPY`, and would also end a sound statement on a slow link.

**Cost.** Each transaction that writes runs a few lines of PL/pgSQL. An office cannot end another role's session, so both must use the same role.

**Test.** `TestAnOfficeThatDiedInACopyKeepsNoOtherOut`.
