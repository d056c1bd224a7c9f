# 1639. A repeated acceptance lost its receipt

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Three ways were found. The agent said `replayed`, with another trade, once the offer had also been accepted with no key. It said `malformed` for 0.3.0's key `at:noon/17`. TypeScript said `unknown_member` once the maker had left.

**Cause.** Each refused before it had looked the caller's own key up.

**Fix.** The agent looks that key up before it refuses, and reads its record before it parses the key. TypeScript's look-up makes no draft.

**Cost.** One look-up more before the agent refuses a second key.

**Test.** `TestAnAgentGivesAnAcceptanceItsOwnReceiptAfterASecondKey`, `TestAnAgentRepeatsAnEarlierBuildsAcceptanceUnderAKeyThatIsInvalidNow` and `TestTypeScriptRefusesNoOfferThatIsAccepted`.
