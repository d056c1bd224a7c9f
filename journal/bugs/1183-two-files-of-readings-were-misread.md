# 1183. Two kinds of file gave too low a reading, with no error

**Status: fixed.**

**Found by.** An independent tester, a model, by reading. The first was then shown on real processes, and the second in a test.

**How it showed.** A member's meters `east` and `west` each read 1,000 Wh, in two rows. `sealed deal adjust` took that for 1,000 Wh in all, and would have halved its deals. With any other two amounts it refused the file.
And under the header `member,start,delivered_kwh,note`, a row that ended in `0,85,` was read as 0 kWh.

**Cause.** Two rows counted as one line that was given twice if the columns that are read agreed, whatever the others said. Cells past the header's end were let through if they were empty, and an unquoted decimal comma
pushes an empty last cell there.

**Fix.** Rows are one only if their other cells agree too. A row with too many cells is refused if its energy and the next cell are both plain digits.

**What is left.** Two meters that read the same, in a file that does not name them, cannot be told from a repeated line.

**Test.** `TestAFileThatCouldBeMisreadIsRefusedWithItsCure` has both files.
