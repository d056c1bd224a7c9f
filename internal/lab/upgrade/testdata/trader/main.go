// Trader submits trades at a steady rate as the member of a profile, and reads each back. It stops when its input
// ends, or the ledger proves this build too old. It prints "position id body" for each trade, with position 0
// if too_old left the trade in doubt. It exits 1 on any other error.
//
// It is also compiled against the SDK of the last release, so it may use only what that has.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"tidewater.example/sealed/client"
)

const (
	interval = 20 * time.Millisecond
	patience = 2 * time.Minute
)

func main() {
	m, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	trading, stop := context.WithCancelCause(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stop(nil)
	}()
	var trades sync.WaitGroup
	for tick := time.Tick(interval); trading.Err() == nil; <-tick {
		trades.Go(func() {
			err := trade(m)
			if errors.Is(err, client.ErrTooOld) {
				stop(err)
			} else if err != nil {
				log.Fatal(err)
			}
		})
	}
	trades.Wait()
	log.Print(context.Cause(trading))
}

func trade(m *client.Member) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	body := rand.Text()
	draft, err := m.Prepare(m.Address(), []byte(body))
	if err != nil {
		return err
	}
	receipt, err := m.Save(ctx, draft)
	if receipt == nil {
		fmt.Println(0, draft.ID(), body)
		return err
	}
	fmt.Println(receipt.Position, receipt.ID, body)
	if err != nil {
		return err
	}
	read, err := m.Read(ctx, receipt.ID)
	if err == nil && string(read.Body) != body {
		return fmt.Errorf("trade %v reads as another", receipt.ID)
	}
	return err
}
