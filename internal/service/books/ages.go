package books

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/internal/service/books/watchers"
)

// ages records how old trades are, by their block's time, as they pass each stage on their way to the watchers.
// The differences between the stages' means say where hearing waits.
type ages struct {
	*prometheus.HistogramVec
	listed, read, judged, committed, published, handed age
}

// An age is the histogram of one stage.
type age struct{ prometheus.Observer }

func (a age) note(blockTime time.Time) { a.Observe(max(time.Since(blockTime), 0).Seconds()) }

// noteSome takes a sample of the trades in some news, since each process of watchers is handed them all.
func (a age) noteSome(all []*watchers.News) {
	const every = 64
	for _, news := range all {
		for i := 0; i < len(news.Entries); i += every {
			if e := news.Entries[i]; e.Amends == nil {
				a.note(time.UnixMilli(int64(e.TimeMs)))
			}
		}
	}
}

func newAges() *ages {
	vec := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "sealed_office_age_seconds", Help: "How long after its block's time a trade passes each stage.", Buckets: prometheus.ExponentialBuckets(1.0/32, 2, 10),
	}, []string{"stage"})
	of := func(stage string) age { return age{vec.WithLabelValues(stage)} }
	return &ages{vec, of("listed"), of("read"), of("judged"), of("committed"), of("published"), of("handed")}
}
