package sign_test

import (
	"encoding/json"
	"os"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// Libraries disagree on these signatures. Single and batched checks must not, nor any client.
func TestTheRulesOfZIP215(t *testing.T) {
	var vectors []struct {
		Name      string
		Valid     bool
		Key       sign.PublicKey
		Message   digest.Hash
		Signature sign.Signature
	}
	data, _ := os.ReadFile("testdata/signatures.json")
	if err := json.Unmarshal(data, &vectors); err != nil {
		t.Fatal(err)
	}
	for _, v := range vectors {
		var b sign.Batch
		b.Add(v.Key, v.Message[:], v.Signature)
		b.AddStranger(v.Key, v.Message, v.Signature)
		if batched, _ := b.Verify(); batched != v.Valid || v.Key.Verify(v.Message, v.Signature) != v.Valid {
			t.Errorf("%s: want %v", v.Name, v.Valid)
		}
	}
}
