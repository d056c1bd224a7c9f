package meter

import (
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// scrape returns the series of one of a process's metrics, or none if it does not answer.
func (m *meter) scrape(p devnet.Process, name string) []*dto.Metric {
	response, err := m.http.Get(p.LocalMonitor() + "/metrics")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	return families[name].GetMetric()
}

// delivered returns a gateway's count of the bytes of its deliveries, or 0.
func (m *meter) delivered(p devnet.Process) uint64 {
	var sent float64
	for _, series := range m.scrape(p, "sealed_peer_sent_bytes_total") {
		for _, label := range series.GetLabel() {
			if method := label.GetValue(); method == remote.Deliver.Name || method == remote.Store.Name {
				sent += series.GetCounter().GetValue()
			}
		}
	}
	return uint64(sent)
}

// stageTotals has the histogram of each stage of each gateway and office. The keys have no Mean.
type stageTotals map[Stage]*dto.Histogram

func (m *meter) stages() stageTotals {
	totals := make(stageTotals)
	for _, p := range m.processes {
		metric, prefix := "sealed_gateway_stage_seconds", ""
		switch {
		case p.IsNode():
			continue
		case p.IsOffice():
			metric, prefix = "sealed_office_age_seconds", "age_"
		}
		for _, series := range m.scrape(p, metric) {
			totals[Stage{Gateway: p.Name, Name: prefix + series.GetLabel()[0].GetValue()}] = series.GetHistogram()
		}
	}
	return totals
}

// meansBetween leaves out a gateway whose counts have not grown, as after a restart.
func meansBetween(before, after stageTotals) (means []Stage) {
	for stage, last := range after {
		first := before[stage]
		batches, spent := float64(last.GetSampleCount())-float64(first.GetSampleCount()), last.GetSampleSum()-first.GetSampleSum()
		if batches > 0 && spent >= 0 {
			stage.Mean = seconds(spent / batches)
			means = append(means, stage)
		}
	}
	return means
}
