# A gateway refuses only for its own queue

## The problem

One window decided both how much was with the dealers and who was refused. It closed to the rate times a target, and the rate is the window over the delay. So while the delay was over the target, each round trip shrank both, down to 64 places ([bug 258](bugs/258-the-window-closes-on-fixed-costs.md)).

The two are now apart, in [one pure step](../internal/gateway/admission/controller.go). [The specification](../docs/spec/overload.md#the-gateway) has its rules.
