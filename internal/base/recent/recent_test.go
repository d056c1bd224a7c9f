package recent

import "testing"

func TestWhatIsUsedStaysAndTheRestIsBounded(t *testing.T) {
	m := NewMap[int, int](10)
	m.Put(0, 100, 2)
	for key := 1; key < 100; key++ {
		m.Put(key, -key, 2)
		if value, ok := m.Get(0); value != 100 || !ok {
			t.Fatalf("after %d others, the entry in use is %d, %v", key, value, ok)
		}
		if held := len(m.newer) + len(m.older); held > 10 {
			t.Fatalf("%d entries are held", held)
		}
	}
	if _, ok := m.Get(1); ok {
		t.Error("an old entry is still held")
	}
	if value, _ := m.Get(98); value != -98 {
		t.Errorf("a recent entry is %d", value)
	}
}
