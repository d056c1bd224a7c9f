// Trader submits trades at a steady rate as the member of a profile until its input
// ends, and then reads them all back. It prints "position id" for each, and exits 1 if any fails.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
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
	readers  = 256
)

func main() {
	m, err := client.Open(os.Args[1])
	check(err)
	ended := make(chan struct{})
	go func() {
		io.Copy(io.Discard, os.Stdin)
		close(ended)
	}()
	var trades sync.WaitGroup
	reading := make(chan struct{}, readers)
	for tick := time.Tick(interval); ; {
		select {
		case <-tick:
			trades.Go(func() {
				id, body := save(m)
				<-ended
				reading <- struct{}{}
				readBack(m, id, body)
				<-reading
			})
		case <-ended:
			trades.Wait()
			return
		}
	}
}

func save(m *client.Member) (client.ID, []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	body := []byte(rand.Text())
	receipt, err := m.Submit(ctx, m.Address(), body)
	check(err)
	fmt.Println(receipt.Position, receipt.ID)
	return receipt.ID, body
}

func readBack(m *client.Member, id client.ID, body []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	trade, err := m.Read(ctx, id)
	check(err)
	if !bytes.Equal(trade.Body, body) {
		log.Fatalf("trade %v reads as another", id)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
