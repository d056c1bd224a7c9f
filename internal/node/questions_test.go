package node

import (
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
)

func TestQuestionsBeyondTheSlotsAreShed(t *testing.T) {
	t.Parallel()
	n := &dealer{questions: newSlots(1)}
	release, err := n.takeQuestion(t.Context(), sign.PublicKey{1})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := n.takeQuestion(t.Context(), sign.PublicKey{2}); code.Of(err) != code.Overloaded {
		t.Errorf("with no slot free: %v", err)
	}
	release()
	if _, err := n.takeQuestion(t.Context(), sign.PublicKey{2}); err != nil {
		t.Errorf("with one free again: %v", err)
	}
}
