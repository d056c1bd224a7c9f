# 1380. An unquoted comma still cut some readings short

**Status: fixed.**

**Found by.** An independent tester, a model, by reading the fix of [bug 1183](1183-two-files-of-readings-were-misread.md), and then on real processes.

**How it showed.** Under the header `member,start,delivered_kwh,note`, a row that ended in `0,85 kWh,` or in `0,85 ,` was read as 0 kWh, and `1,250.5,` was read as 1. So was `0,85` under a header that ends in a comma,
or in a file whose rows leave out an empty note. `sealed deal adjust` then lowered the deal to nothing, and exited with 0.

**Cause.** The check wanted plain digits on both sides of the comma, and a row that is wider than the header.

**Fix.** A row is refused if its energy and the next cell together make a number, and it is wider than the header's named columns or than any other row.

**What is left.** If every row has exactly the header's named columns, `0,85` cannot be told from a reading of 0 with the note 85.

**Test.** `TestAnUnquotedCommaNeverCutsAReadingShort`.
