# 342. A spreadsheet took the members `007` and `7` for one

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** Gnumeric showed both as 7 in `settle`'s CSV.

**Cause.** Only statements guarded such names.

**Fix.** Both write them as `="007"`. `data` is left as it is, although base64 can begin with `+`: it can name no function, and a guard would break every program that decodes it.

**Cost.** A program that reads such names from the CSV must strip the guard, or read JSON.

**Test.** `TestCSVHasNamesAsText`.
