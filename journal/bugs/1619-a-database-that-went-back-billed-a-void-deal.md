# 1619. A database that went back at the same position billed a void deal

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After an upgrade from 0.3.0, PostgreSQL came back from a copy made before the office had settled a doubt. The running office billed a void deal's 5,000 Wh, with exit 0.

**Cause.** The office noticed tables that had gone back only by their position. Settling a doubt, or taking in a returned trade, moves no position, and its memory said that the doubt was settled.

**Fix.** Every read and write also compares the tables' grand total with that of the last commit. If it differs, the office ends, and its next start goes on from the tables. A read that overlaps a commit leaves the check to that commit.

**Cost.** Two atomic loads for each read, and no query.

**Test.** `TestTablesThatGoBackAtTheSamePositionEndTheOffice`.
