# Whether an archive will keep what it is given

**The problem.** Before a drop, a node proved that the archive had a true copy now. It asked little about later. A reviewer, a model, showed three ways in which
the copy would go although every check passed: a lifecycle rule ([820](bugs/820-a-bucket-that-expires-its-files.md)), a prefix without versions, and a
second archive that was the first under another name ([821](bugs/821-one-archive-under-two-names.md)). [398](bugs/398-history-in-a-bucket-that-a-node-can-empty.md) had said that
no harmless request shows a lifecycle rule. That was wrong twice over: the rules can be read, and AWS and MinIO date each file's deletion in a header.

## Expiry

| Option | What it misses | Verdict |
|---|---|---|
| Fail a put whose answer has a date | The next listing finds the file, and the drop goes ahead | No use |
| Heed the header on reads. This was the reviewer's prototype | A rule for noncurrent versions, which no header shows. Any node can make the true copy noncurrent by putting junk. Stores that send no header. Its verdict also lasted until a restart | Kept as a second source |
| Put a small trial file and look at its header | Those, and rules that filter by size | Not built |
| Read the rules | Rules that a store keeps outside S3's interface | Kept |

Reading the rules takes a right that the old policy lacked. A refusal could pass, so that no operator has to act, or it could stop drops. It stops them: the cost is
a disk that fills slowly, with an alert, and the other choice is a silent loss. A store that answers "not implemented" has no such rules, and passes.

A filter by tag or size excuses no rule. Nodes set no tags today, but the judge would then have to follow the files' sizes and each store's reading of a filter.

`archive_key_may_delete` used to skip the whole check of a bucket. It now excuses only the key. Object Lock does not make expiry safe, since a retention ends.

## Versions

The prototype called a bucket unsafe for good once it had read a file with the version `null`. But such a file is safe as soon as versioning covers it, because the next put
then keeps it, and an operator who mends the bucket would have been stuck. Parsing MinIO's excluded prefixes would cover one store. So a read of such a file
leads to a trial put of one byte, and the verdict is whether that gets a version. Nobody may delete a trial, so a good verdict lasts an hour.

## Two names

Comparing resolved paths or device numbers finds a link, and misses a second address or a second mount of one export. A token finds them all. Four details took thought.

- A token with a fixed name would be put once. But an operator who fills the new archive with a copying tool carries it along, and the move would never end. So the name is random,
  and a token that both archives list is replaced after one wait.
- Each archive has a loop of its own, so that a dead one holds up no other. So a check asks only its own archive: the first to take a token holds it, and the other looks for it.
- If neither takes a put, nothing is known, and a full bucket under two names would pass for a finished move. So both count as unsafe until one takes a token.
- The first form passed its tests and the reviewer's script, and was still wrong. A bucket that had been emptied, or had forgotten the put, lacked the token under both names, and so
  passed for two places. `TestNothingIsDroppedWithoutATrueCopyThatWillLast` found that on its first run. Now the holder must still list the token, and a drop needs the other's answer about that same token.

The cost is one byte for each start of a node that has two archives, and one listing for each check.

## Retries

The client's own retries have no budget, so 600 nodes would triple their requests to a store that is already failing. They also end before the body is read, and so miss a cut
connection. One wrapper covers both, with one retry a second for each bucket.

## Not done

These fixes added one more flaw and one more check to an archiver that decided in the midst of its I/O, which [a planner](archiver-planner.md) has since changed. No real AWS or MinIO was used. Versity Gateway was real, and the rest is mocked from their documents.
