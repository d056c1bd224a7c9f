# 15. After a change of keys, one reference booked a sale twice

**Status: fixed.**

**Found by.** An independent review of a member's own machine, at 1724c7b.

**How it showed.** A review saved a trade under a reference, had the authority replace a party's keys, and ran the same command again, on real processes. After the counterparty's change it got `replayed`, for which the guide's next step is a new reference, and so a second sale. After the author's, the guide prescribed a new profile. Its outbox was empty, and the example controller sold one quarter of an hour twice.

**Cause.** The outbox told trades apart by a hash of both parties' present keys, while the user had given a name. An energy trade's body holds those keys too. Nothing carried an outbox over to a new key.

**Fix.** `Outbox.SubmitTo` takes the name, and the body as a function of the two addresses. A known reference is matched against every address that the name has had, and every key that the member has had. `Outbox.Submit` does the same for an address that is on the roster. If the old draft is proven unsaved after its keys were retired, it can never bind, and the reference passes to one new draft. `sealed member replace-key` changes the key inside the profile, which so keeps its outbox and the old key. `submit --ref` and the example use all this. An outbox that is lost still cannot know its references. TypeScript has no outbox: there `save` refuses such a draft only once it is proven unsaved.

**Tests.** The transcripts `reference.txt` and `replaced-key.txt` are the review's cases. Without the fix the first printed `replayed: the reference "order-17" belongs to a different trade`. `TestAReferenceOutlastsTheKeysOfEitherParty` has a body that holds the keys, and `TestATradeInDoubtBindsOnceAcrossNewKeys` has four processes retry a trade that was or was not saved. With only the new command and a `SubmitTo` that resolves and submits, they printed `replayed`, and `malformed` for a draft of the old key. By hand, on real processes, the example controller then gave one trade before and after each party's change of keys.

**Cost.** A reference that does not match costs one `Tip` call before it is refused. The slip's format is as it was.

**Attempts to break it.** An independent review found two ways to a second sale. A second review read both mends for a loop, a lost slip or a second sale, and found none. Their tests passed 8 times of 8 under the race detector. By reading, a process with no roster at all needs a quorum to retry a reference by name, even a saved one, and otherwise gets `unavailable`.

- A process that was given no roster got `replayed` for the very same `SubmitTo` after a restart, with no change of keys. It now fetches the roster first (`TestAProcessWithNoRosterIsHeldToTheOneInForce`).
- A gateway held a split back until the counterparty's keys were retired and a retry had saved a new draft under the same reference. The first caller was then told that its trade "binds nobody" and could be made again. Now it gets the receipt of the reference's new draft, and a slip whose trade was reported is never replaced (`TestAReferenceThatPassedToANewDraftIsNotCalledVoid`).
