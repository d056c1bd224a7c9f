package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

// hear prints the member's new trades as they are saved, until it has all that were saved within some time from now.
func hear(profile string, period time.Duration) error {
	member, err := client.Open(profile)
	if err != nil {
		return err
	}
	defer member.Close()
	offices, err := office.Open(member, profile)
	if err != nil {
		return err
	}
	path := filepath.Join(profile, "controller.cursor")
	cursor, err := loadCursor(path)
	if err != nil {
		return err
	}

	watch, end := offices.Watch(cursor), time.Now().Add(period)
	watch.Expect(end) // as a maker does with its offer's Deadline
	for news, err := range watch.Follow(context.Background()) {
		if err != nil {
			return err
		}
		if news.Outage != nil {
			log.Printf("new trades may be missing: %v", news.Outage)
		}
		for _, item := range news.Items {
			act(item)
		}
		// The cursor is stored last. After a crash some items come again, and none is lost.
		if len(news.Items) > 0 {
			if err := storeCursor(path, news.Cursor); err != nil {
				return err
			}
		}
		if !news.Time.Before(end) {
			break
		}
	}
	return nil
}

// act stands for what a controller does with a trade. That must go by the deal's ID, so that doing it twice does no harm.
func act(item *office.Item) {
	switch {
	case item.Adjusted.Revision > 0 && item.EndedBy == 0 && item.Deal != nil:
		fmt.Printf("Deal %v stands, and is billed for %d Wh.\n", item.Deal.ID, item.Adjusted.AmountWh)
	case item.Kind == deal.KindDeal && item.Repeats == 0 && item.EndedBy == 0:
		fmt.Printf("Deal %v stands: %s sells %s %d Wh.\n", item.Deal.ID, item.Deal.Seller, item.Deal.Buyer, item.Deal.AmountWh)
	case item.Ending() > 0 && item.Deal != nil:
		fmt.Printf("Deal %v is taken back.\n", item.Deal.ID)
	}
}

func loadCursor(path string) (cursor office.Cursor, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cursor, nil
	}
	if err == nil {
		err = cursor.UnmarshalText(text)
	}
	return cursor, err
}

// storeCursor replaces the file whole, so that a crash leaves the old cursor or the new one.
func storeCursor(path string, cursor office.Cursor) error {
	text, err := cursor.MarshalText()
	if err != nil {
		return err
	}
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(text); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
