# Tests that are gone

The journal cites tests by name, and some have since been deleted or renamed. Each row gives a commit that still has the test, so
`git grep NAME COMMIT` finds it, and says what guards its promise now.

| Test | Commit | What took its place |
|---|---|---|
| `TestTheManualStaysShort` | d4cfc1f8 | Nothing. Its cap on words squeezed the manual until it could not be understood. |
