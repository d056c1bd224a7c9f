package recent

import "testing"

func TestAnLRUKeepsWhatWasUsedLastWithinItsSize(t *testing.T) {
	c := NewLRU[rune, int](3)
	c.Fleeting = func(value int) bool { return value < 0 }
	holds := func(want string) {
		t.Helper()
		got := ""
		for e := c.byUse.Front(); e != nil; e = e.Next() {
			got += string(e.Value.(*lruEntry[rune, int]).key)
		}
		if got != want || c.Len() != len(want) {
			t.Fatalf("the cache holds %q under %d keys, not %q", got, c.Len(), want)
		}
	}
	c.Put('a', -1, 1)
	c.Put('b', 2, 1)
	c.Put('c', 3, 1)
	c.Get('b')
	c.Get('a')
	holds("bca")
	c.Add('c', 30, 1)
	c.Put('b', 20, 2)
	holds("bc")
	replaced, _ := c.Get('b')
	if kept, _ := c.Get('c'); replaced != 20 || kept != 3 {
		t.Errorf("Put left %d, and Add %d", replaced, kept)
	}
	c.Resize(2)
	holds("c")
	c.Remove('c')
	c.Put('d', 4, 2)
	holds("d")
	c.Put('e', 5, 3)
	holds("")
}
