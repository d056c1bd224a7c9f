# How long to wait for a round of IBFT

[The specification](../docs/spec/ordering.md#timeouts) has the three rules. `go test ./internal/protocol/ibft -v -patience capped` and `-patience doubling` play the scenarios under two rivals.
