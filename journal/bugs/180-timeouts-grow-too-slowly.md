# 180. A very busy committee waits a minute for its timeouts to grow

**Status: fixed.**

**Found by.** An independent checker, with the scenario `during` of `one_machine.py` at 0b14e59, on 19 to 24 cores where it asks for 32.

**How it ended.** The [new ordering engine](../ibft.md) has none of these timeouts. `TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds` plays this scenario at the same size, and [ibft-waits](../ibft-waits.md) has its figures. The rest of this page describes the CometBFT engine.

**How it showed.** 64 dealers, some of them liars, made no block for 138 s, through a row of faults. The last partition ended 75 s before the next block, where P18 allows 10 s, although wrong clocks and a blackout came between. All 64 were at one height with a backlog of some 100,000 trades. Rounds went on turning, about 1.7 s each, and none decided. The run stopped before its checks of loss and order.

**Cause.** Slow rounds stretch the wait for a proposal at most fourfold, to 0.88 s. The level gives more only after a whole lap of missed turns. The simulator shows that with no fault at all: when work on a block takes longer than that wait, 64 seats lose 66 rounds and 67 s. The run's logs fit this, but do not record the timeouts. The rule is as it was at 1724c7b.

**Fix.** One was tried in the simulator, and not kept. Letting the stretch reach sixteenfold cut those 67 s to 8 s, and 69 s to 23 s with twice the work. But a row of 21 lying proposers then held a batch for 29 s, where the specification has 23 s, and only one kind of liar was measured. Dealers would also share their timeouts only from level 4, and not from level 2, on which [the argument for liveness](../../docs/spec/ordering.md#liveness) rests. So it changes the protocol, and needs that argument and the attacks on ordering to be gone through again. It is the first thing to try.

**Tests.** [AVeryBusyCommitteeAdaptsPromptly](../ibft-tests.md) is expected to fail. It has 16 seats, which wait 17 s.

**Cost.** None.

**Attempts to break it.** There is no fix to break.
