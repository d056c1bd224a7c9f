# Which roster judges a trade

## The problem

Independent reviews of 55a26c1 measured four ways in which settlement was silently wrong. A member that joined during `settle --follow` got rows with no price.
Replacing a member's key did the same to all its earlier trades. Anyone could register a retired key under her own name, and so take over its sales.
The JSON output showed only the counterparty's signing key, which hid a trade that its debtor could not read. All four come from judging a trade by
whichever roster was at hand.

## Options

| Option | Why not, or why |
|---|---|
| Keep retired cards, and reload the roster when a key is unknown | Any member can name a made-up key. Settlement must then stop, which lets a cheat halt it, or go on, which lets a gateway that withholds a roster drop a real trade. A withheld retirement is not noticed at all. |
| Date each roster, and call a trade with an unknown key undecided until a later roster exists | This is honest, but one junk trade leaves the statement open until the authority next meets. Withheld retirements still need rosters that expire. |
| **Order each change of the roster, and name the roster in every header** | The verdict becomes a function of the ledger. Junk gets a final verdict at once, and only the authority can make a reader wait. A review of the plans suggested the header. |

The first two were rejected on paper, and only the third was built. The header holds the digest as well as the number. The number alone looked enough at first,
but a gateway that is being admitted sees a signed roster which the ledger may never order, and could serve that in place of the real one of the same number.

The price is 40 bytes in each header, and that a change of members needs a running ledger. The first roster is exempt, because it is made before any node starts.

## Who checks a card's proof

Proofs in the roster would add 128 bytes and two signature checks for each member, at each start of each controller. They would guard against an authority
that can admit anyone anyway. So the holders check each proof once, when they sign, and the roster carries none.
A roster of 40,000 is 7.5 MB as JSON, as before. If a tenth of the members replace their keys each year, it is half as large again in the fifth year.
That growth is the price of binding a key for ever. Sending only the changes is left to do.

## One rule for JSON

A list of forbidden spellings had already missed some: an independent review found that Go and TypeScript differed on 6 of 8 rosters. Go now writes
again what it has read and compares the two, as it does for receipts. TypeScript checks the tokens and the shape, and shared vectors hold both to the same named rejections.
Genesis was worse than the roster, since TypeScript checked almost nothing in it: a threshold of 0 made any roster valid there.
Share files had the same flaw in both languages, and now follow the same rule.

Loading a roster of 40,000 took 120 ms and allocated 63 MB at 55a26c1 (`BenchmarkLoadRoster`, on a busy machine). The first strict version, 21399a1, took 170 to 186 ms and 136 MB,
because it compacted a copy of the file. Comparing in place brought that to 148 ms and 78 MB. In TypeScript, checking that the 1,200 keys of 600 nodes are sound adds 0.25 s to each parse of genesis.

## Checking settlement's file

Each line ends in its own CRC-32C. A chain of checksums would also notice a deleted line, but the same trade would then give different lines in runs that
start at different positions. No check of a whole file can have a bounded cost, so a run checks the last 64 MiB and the next 256 MiB of the rest, and a cursor file
makes successive runs come round. A file that grows by more than that between runs is never wholly covered in this way, and needs `--check-all`.

## How it was tested

The transcripts `settlement.txt` and `damaged-files.txt` run the reviews' attacks on real processes. The formats changed, so they cannot run on 55a26c1.
Each cure was taken out in turn instead, and its tests failed.

## Attacked independently

**What broke.** A roster covered any header with a lower number, and the ledger took any higher number. Both assumed that the signed rosters form one line.
They do not, because a change can be signed and never ordered, and holders work offline from whichever roster they are handed. With an abandoned roster 2 in place of
the real one, which retired a stolen key, the holders saw only "admit m3" and signed a roster 3 in which that key still held. It booked the thief's trades as debts, with no need
to be ordered: one gateway could serve it. The ledger would have ordered it too.

| Option | |
|---|---|
| Accept only the very roster that a header names | Gateways would have to keep every roster, and settlement would download one of 3.6 MB for each change. |
| Name only the roster before | A reader cannot check older headers without the rosters in between. |
| **List the digests of all earlier rosters, and name the amended one in the decree** | 32 bytes for each change, which is 58 KB after one a day for five years. |

**The first roster is still not pinned.** Genesis cannot name it, because cards are made for a ledger's ID. A decree could, but then a new ledger would need the authority before its
first trade, and every trade before that would have to be refused. That is not built. The first change of the roster now settles which first roster counts, a reader that has used another
stops there, and holders are told when they sign a first roster. ([The ledger now names the first roster](bugs/17-second-first-roster.md).)

**A test had become weaker.** The test of cards spoilt both keys at once, and the test of proposals spoilt a key together with its proof. So either check for a key that anyone can use could be deleted
unnoticed. `TestNobodyPossessesAKeyThatAnyoneCanUse` gives each a proof that holds.

**What held,** by reading the code: no body, name or time that an author can choose breaks a line of settlement or its resumption, no card can take half of another's address,
and Go and TypeScript apply the same rules to rosters and to sales.

## Why a card is signed as it is

Both signatures cover both keys, the name and the ledger, so no half of a card can be used in another. The salt keeps a
statement from being signed twice, when one computing fault would reveal a key.
