package main

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/rosters/offices"
)

func TestAHungOfficeLeavesTheNextItsTimeAndTheAcceptanceMostOfIts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for hung, want := range map[int]time.Duration{0: 0, 1: time.Second, 3: 3 * time.Second, 18: 9 * time.Second} {
			began, answers := time.Now(), 0
			contacts := append(make([]offices.Contact, hung), offices.Contact{Address: "well:1"}, offices.Contact{Address: "well:2"})
			askInTurn(t.Context(), contacts, 30*time.Second, func(ctx context.Context, office offices.Contact) error {
				if office.Address == "" {
					<-ctx.Done()
				}
				if ctx.Err() == nil {
					answers++
				}
				return ctx.Err()
			})
			if took := time.Since(began); answers != 1 || took != want {
				t.Errorf("behind %d hung offices, %d answered within %v", hung, answers, took)
			}
		}
	})
}
