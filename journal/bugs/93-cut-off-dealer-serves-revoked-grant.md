# 93. 21 liars and one dealer that is cut off serve a revoked grant

**Status: a limit.**

**Found by.** It was admitted as a limit in the documents of 1724c7b, and the record does not say who first saw it. An independent review of reading, settlement and the commands confirmed it by reading.

**How it showed.** A review found it by reading. A dealer that is cut off before a revocation is proposed goes on giving its shares to the grant's holder, for the trades that it has. With 21 liars and a gateway that makes 22. Each further dealer that is cut off makes up for one liar.

**Cause.** The dealer judges by the last registry that it has.

**Fix.** None is possible while 22 honest dealers must be able to serve any reader. Take a dealer that hears from 21 others that nothing is new, and nothing from the other 42. Either those 21 are honest and the rest are down, and it must serve. Or the 21 lie, and have sealed a revocation with 22 of the rest, and it should not. It sees the same in both cases, for any length of time. A lease would have to be renewed by the 21, who may lie, or by somebody who may be down ([the designs](../reading.md#revocation)). A revocation that needed all 64 votes could be blocked by one liar.

The argument covers only a dealer that has no sign of the revocation. One that has stored it before a rollback, has precommitted it, or is told by f + 1 dealers that it is behind, no longer serves the grant ([bug 7](07-old-folder-serves-revoked-grant.md), and for a dealer that is starting, [bug 8](08-answers-while-behind.md)).

It can also happen with no liar. An independent tester cut off f dealers and a gateway at 9bdd797, and had one more dealer crash just after it had precommitted the closing block and restart on their side. The next committee revoked a grant, and 20 s later these f + 1 served it, in 2 runs of 5. The same argument holds: they see what they would see had that block never been sealed and all the others died, and then they must serve. To withhold every grant after precommitting a closing block was considered. It would stop settlement whenever a quorum is lost at that moment, against B7, and one liar in that dealer's place would still open the trade. [Bug 142](142-ex-dealers-serve-a-revoked-grant.md) cured the cases in which the dealers or an honest gateway have seen the epoch close.

**Tests.** `TestACutOffDealerServesNoRevokedGrant` is expected to fail, and prints `a dealer that is cut off serves a grant whose revocation is sealed`. `TestACutOffDealerHonoursARevokedGrantUntilItHears` has the controls: f + 1 dealers serve a grant that is in force, and a dealer stops once it has the revocation. `TestARevokedKeyOpensNoTradeThatWasOrderedAfterItsRevocation` bounds the harm: the key gets only trades that it could already have read.

**Cost.** Up to two small requests a second, from a dealer whose tip is old.

**Attempts to break it.** An independent review checked the argument, which holds, and saw the test fail with its symptom and the control pass. The argument does not cover a dealer that was never restarted and is back in touch: it goes on serving the grant until it has fetched the revocation. A later review checked the argument again, and that gap too. To withhold grants once f + 1 dealers say that they are ahead would shorten it, but not close it: the thief's query can come before their word, and until then the dealer sees only 21 who say that nothing is new. That gap is now shortened, by a proof in place of their word. A dealer whose tip is over 3 s old asks one peer every half second for the grants in its sealed tip, while it replays or a grant's holder is asking. It stops serving exactly the grants that are gone there. Word alone would have withheld every grant, for good if those f + 1 then went down, against B7. `TestADealerStopsServingARevokedGrantBeforeItHasTheBlock` fails without it.

A third review looked for a fix by cryptography, such as a new key at each revocation, and found that the argument covers it. In the run where the other 42 are down, what these 22 dealers hold must open the trade for the grant's holder. They hold the same in the other run, since liars erase nothing and the dealer hears nothing.
A grant that expires by the clock is still served until then, and afterwards is refused to a rightful holder whenever its renewal cannot be ordered.
