package authority

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/config"
)

func TestAFileOfCardsGivesThemAllOrSaysWhyNot(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, b := string(config.JSON(card(l, 0))), string(config.JSON(card(l, 1)))
	path := filepath.Join(t.TempDir(), "cards")
	for content, want := range map[string]string{
		a:     "1 cards",
		a + b: "2 cards",
		"\uFEFF" + a + "\uFEFF" + strings.ReplaceAll(b, "\n", "\r\n"): "2 cards",
		"[" + a + "," + b + "]": "2 cards",
		a + b[:len(b)/2]:        "what follows its card 1 is not",
		a + `{"name": "m1"}`:    "what follows its card 1 is not",
		"[" + a + "]" + b:       "is not a member's card",
		"[]":                    "it holds none",
		" \n":                   "it holds none",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		cards, err := LoadCards(path)
		if got := fmt.Sprint(len(cards), " cards: ", err); !strings.Contains(got, want) {
			t.Errorf("%q gives %s", content, got)
		}
	}
}
