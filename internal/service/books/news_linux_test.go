package books_test

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/watchers"
)

// BenchmarkPush times what the office reads to push plain deals: the news of one commit, and one member's catching up.
func BenchmarkPush(b *testing.B) {
	const held, commit = 100_000, 1000
	g := &grid{Market: markettest.New(b), names: buildings(), deals: 20_000 * 29 * 86400}
	for name, newDatabase := range markettest.Databases {
		filled := open(b, newDatabase(b), g.Market)
		g.fill(b, filled, held)
		entries, err := filled.News(b.Context(), 0, 1)
		must(b, err)
		member := entries[0].Author
		b.Run(fmt.Sprint(name, "/news"), func(b *testing.B) {
			for b.Loop() {
				_, err := filled.News(b.Context(), held-commit, held)
				must(b, err)
			}
		})
		b.Run(fmt.Sprint(name, "/page"), func(b *testing.B) {
			for b.Loop() {
				_, err := filled.Page(b.Context(), watchers.Span{Member: member, Through: held})
				must(b, err)
			}
		})
	}
}
