package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

// A second settlement runs beside the market, in shards that take 100 positions in turn. They and their merging are killed at random moments.
const shardCount = 3

func (l *load) shardFile(k int) string { return l.cluster.path(fmt.Sprintf("shard%d.jsonl", k)) }

func (l *load) settleShard(k int) []any {
	return []any{"settle", "--profile", l.cluster.path("members", settlement), "--shard", fmt.Sprintf("%d/%d:100", k, shardCount), "--out", l.shardFile(k)}
}

func (l *load) mergeShards() []any {
	args := []any{"merge", "--out", l.cluster.path("merged.jsonl")}
	for k := 1; k <= shardCount; k++ {
		args = append(args, l.shardFile(k))
	}
	return args
}

func (l *load) startShards(ctx context.Context) {
	for k := 1; k <= shardCount; k++ {
		must(sealed(l.settleShard(k)...)) // so that each has a file to merge
		l.loop(ctx, time.Second, func() {
			_, killed, err := l.killAfter(ctx, rand.N(20*time.Second), nil, append(l.settleShard(k), "--follow")...)
			if !killed {
				l.record.saw("shard --follow", "P26", errors.Join(errors.New("it ended by itself"), err))
			}
		})
	}
	l.loop(ctx, 2*time.Second, func() {
		if _, killed, err := l.killAfter(ctx, rand.N(100*time.Millisecond), nil, l.mergeShards()...); !killed {
			l.record.saw("merge", "P26", err)
		}
	})
}

// compareShards finishes the shards. Merged, they must be the very file of the single settlement, which the judge checks.
func (l *load) compareShards() {
	var err error
	for k := 1; k <= shardCount && err == nil; k++ {
		_, err = sealed(l.settleShard(k)...)
	}
	if err == nil {
		_, err = sealed(l.mergeShards()...)
	}
	if err == nil {
		same := bytes.Equal(must(os.ReadFile(l.cluster.path("merged.jsonl"))), must(os.ReadFile(l.cluster.path("settled.jsonl"))))
		err = unless(same, "they differ from the single settlement")
	}
	l.record.saw("merged shards", "P6 P26", err)
}
