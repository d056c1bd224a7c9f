package pull

import (
	"context"
	"iter"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// First pulls a thing of one piece, and returns the first answer that fetch has verified.
// It asks each source once at most, the best first, and fails with code.Unavailable when all have failed.
func First[S, T any](ctx context.Context, interval time.Duration, budget Budget, sources []S, fetch func(context.Context, S) (T, error)) (found T, _ error) {
	ids, answered, served := make([]*S, len(sources)), make(map[*S]bool), false
	for i := range sources {
		ids[i] = &sources[i]
	}
	var t *Transfer[*S, struct{}]
	t = New(interval, budget, func(s *S) iter.Seq[struct{}] { return Only(struct{}{}, !answered[s] && !t.Asking(s)) }, time.Now())
	t.SetSources(ids)
	err := t.Run(ctx, func(ctx context.Context, from *S, _ struct{}) (func() Outcome, error) {
		answer, err := fetch(ctx, *from)
		return func() Outcome {
			answered[from] = true
			if err != nil {
				return False
			}
			found, served = answer, true
			return Verified
		}, nil
	}, func() bool { return served || t.Exhausted() && ctx.Err() == nil })
	if err == nil && !served {
		err = code.Unavailable.Errorf("%d nodes together could not give enough", len(sources))
	}
	return found, err
}

// Only yields a piece if it is wanted, and otherwise none.
func Only[P any](piece P, wanted bool) iter.Seq[P] {
	return func(yield func(P) bool) {
		if wanted {
			yield(piece)
		}
	}
}
