package office_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/office"
)

func TestAWatchDialsTheOfficesThatAreListedNow(t *testing.T) {
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	profile := cluster.ProfileDir("m0")
	m, err := client.Open(profile)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	bubble.Test(t, func(t *testing.T) {
		list := func(addresses ...string) {
			text := ""
			for i, address := range addresses {
				text += fmt.Sprintf("[[office]]\naddress = %q\npriority = %d\n", address, i)
			}
			if err := os.WriteFile(filepath.Join(profile, office.ContactFile), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		list("a:1", "b:1")
		c, err := office.Open(m, profile)
		if err != nil {
			t.Fatal(err)
		}
		c.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("down") }
		c.NoteAnswered(1)

		want := []string{"b:1", "a:1", "moved:1", "moved:1"}
		var dialled []string
		for news, err := range c.Watch(office.Cursor{}).Follow(t.Context()) {
			if err != nil {
				t.Fatal(err)
			}
			dialled = append(dialled, news.Office.Address)
			if len(dialled) == len(want) {
				break
			}
			switch len(dialled) {
			case 2:
				list("moved:1")
			case 3:
				list() // as in the middle of an edit
			}
		}
		if !slices.Equal(dialled, want) {
			t.Errorf("the watch has dialled %v, not %v", dialled, want)
		}
	})
}
