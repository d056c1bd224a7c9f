# 143. Two references that are not UTF-8 passed for one

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes at 9bdd797.

**How it showed.** Two equal sales were submitted with `--ref zähler-1` and `--ref zöhler-1`, both in Latin-1. The second printed the first one's receipt and exited 0, and was never saved. Of 12 confirmed sales, 9 were settled. That breaks P26.

**Cause.** The parser of the command line turns each byte that is not UTF-8 into U+FFFD. Paths were changed in the same way.

**Fix.** Every command refuses an argument that is not UTF-8, with exit code 2, before it does anything.

**Tests.** Without the fix, `TestAnArgumentArrivesUnchangedOrIsRefused` printed that Latin-1 arrived changed, with exit code 0. With it, the tester's script had all six such sales refused, and the six in UTF-8 settled.

**Cost.** A file whose name is not UTF-8 cannot be named. It could not be found before either.

**Attempts to break it.** An independent tester submitted one file under 25 references on real processes. The four that were not UTF-8 were refused. The other 21, which differed in normal form, case, spaces, escapes or leading zeros, or held U+FFFD itself, each got a trade of their own.
