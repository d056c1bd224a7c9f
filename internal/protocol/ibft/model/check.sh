#!/bin/sh
# Requires each bug of the two models to break them, and then checks them exhaustively. It needs spin and a C compiler.
# With arguments, such as -DR=4 -DFRAIL=0 -DCOMET, it checks only that configuration of ibft.pml.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")"/*.pml "$work"
cd "$work"
model=ibft.pml

# expect searches one configuration, and requires a pattern in the report.
expect() {
	pattern=$1
	shift
	spin "$@" -a $model
	cc -O2 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=11000 -o pan pan.c
	./pan -m100000 -w25 >out || true
	echo "$model $*: $(grep -o 'errors: .*' out),$(grep 'states, stored' out)"
	grep -q "$pattern" out || { cat out; exit 1; }
}

forks() { expect 'assertion violated (sealed' "$@"; }

holds() {
	expect 'errors: 0' "$@"
	if grep -E 'not completed|too small|MEMLIM' out; then exit 1; fi
}

if [ $# -gt 0 ]; then
	holds "$@"
	exit
fi
model=gather.pml
for bug in KEEPS_PREPARES KEEPS_SEAL OWES_PREPARE OWES_COMMIT; do
	expect 'assertion violated (hasQuorum' -DBUG=$bug
done
holds -DBUG=0
model=ibft.pml
forks -DR=3 -DFRAIL=0 -DBUG=OLD_PREPARES
forks -DR=3 -DFRAIL=0 -DBUG=MIXED_PREPARES
forks -DR=4 -DFRAIL=0 -DBUG=MIXED_COMMITS
for bug in PREPARES_AGAIN EARLY_REPORT EARLY_COMMIT ONE_COPY NO_REWRITE LOST_IS_NEW; do
	forks -DR=2 -DFRAIL=1 -DBUG=$bug
done
for bug in DROPS_LOCK DROPS_ROUND NO_FENCE; do
	forks -DR=3 -DFRAIL=0 -DCOMET -DBUG=$bug
done
expect 'assertion violated.*precommittedNil' -DR=2 -DFRAIL=0 -DCOMET -DBUG=SAME_ROUND
holds -DR=4 -DFRAIL=0
holds -DR=3 -DFRAIL=0 -DCOMET
holds -DR=3 -DFRAIL=1
holds -DR=2 -DFRAIL=1 -DCOMET -DBACKUPS
holds -DR=2 -DFRAIL=3
