# Votes go to all

A block took five one-way delays, because votes went to the proposer and came back as quorums. Dealers now send
prepares and commits to every seat, so a block takes three. [The specification](../docs/spec/ordering.md) has the rules.
