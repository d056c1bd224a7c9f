# 117. TypeScript saved zeros in place of a string

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 555d518.

**How it showed.** A program in plain JavaScript gave `submit` a string as the body. It got a receipt, and the counterparty read mostly zeros. A `Uint16Array` lost its high bytes.

**Cause.** `submit` copied the body with `Uint8Array.from`, which turns anything into numbers, before any check of its type.

**Fix.** `submit`, `prepare` and `save` refuse whatever is not a `Uint8Array` as `malformed`, and a seed that is none is `bad_config`.

**Tests.** `test/member.test.ts` gives each call four kinds of mistake. All four failed without the fix. The first case was played again on real processes, and each mistake was refused.

**Cost.** A plain array of small numbers, which worked by luck, is refused too.

**Attempts to break it.** An independent tester gave `submit` and `prepare` 21 kinds of body, on real nodes. A `Buffer`, a view into one, shared memory and an array of another realm were read back as they were given. All that were not bytes were refused, as were three wrong forms of a draft. Nothing wrong was saved. A detached array, and an address or an energy trade whose key is not bytes, are refused with an error that has no code.
