# 144. A leading zero made a number octal, and the examples ignored stray words

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 9bdd797.

**How it showed.** `controller -wh 042000 -price 072500` saved a sale of 17,408 Wh at 30,016. `controller -wh 42 000 …` dropped every later flag, and sold 42 Wh at the default price. `-to m1 -to m2` sold to m2, and `statement 2027-06-01` printed today's statement. `sealed find --from 010` began at 8. All exited 0.

**Cause.** Both parsers guess an integer's base from its first characters. Go's stops at the first word that is no flag, and lets the last of two values win. [Bug 16](16-empty-and-repeated-flags.md) had been fixed in the commands only.

**Fix.** The commands and the examples read every integer in base ten. The examples refuse a stray word and a repeated flag.

**Tests.** Without the fix, `TestIntegersAreDecimal` got 8 for `010`, and `TestASaleIsReadAsWrittenOrRefused` printed "17408 Wh at -30016". With it, each case of the tester's script gave the number as written or an error.

**Cost.** `0x10` and `1_000` are no longer taken for numbers. Whoever copies an example needs `examples/internal/flags` too.

**Attempts to break it.** An independent tester gave the commands and both examples leading zeros, signs, other bases, separators, overflows, stray words and repeated flags, on real processes. Each number was read in base ten or refused, in lists and spans too. `issue-grant --to 0` means no end, as the proposal then says.
