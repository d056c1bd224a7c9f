# 536. After going back to e4252846, a node offered no keys while its archive was down

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Handovers stopped until the archive was back.

**Cause.** `KEY.mark.volumes` had a new form, which that build took for none.

**Fix.** The new form is in `KEY.mark.archives`, and the first file keeps the old one.

**Tests.** `TestTheMarkOfVolumesSurvivesGoingBackAndForth`.

**Cost.** One more small file beside the key, and one more replacement at each drop.
