package load

import (
	"testing"

	"tidewater.example/sealed/client"
)

func TestASetbackBeforeTheRunIsNotRecorded(t *testing.T) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("a setback while the clients warm ends the load: %v", cause)
		}
	}()
	new(Load).setback("g0", client.ErrOverloaded)
}
