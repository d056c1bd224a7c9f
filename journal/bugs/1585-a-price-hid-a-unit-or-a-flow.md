# 1585. A price hid a unit or a flow

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Under `Delivered/kWh,Received/kWh`, what the house had consumed was billed as fed in. Under the title `Values in kWh (prices in EUR)`, 6 kWh were billed as 6 Wh. Both runs exited with 0.
The direction `import (export excluded)` was taken as fed in too.

**Cause.** The exceptions that let sound files pass were too wide. Any `/kWh` made a column a price, any word for a price excused a whole title, and any cell that named both flows was the type of a meter.

**Fix.** `/kWh` is a price only after money or a number. Only that phrase is taken out of a title, and the rest is searched for a unit. A direction may not name consumption at all, and a type may only list both flows, as `Import/export meter` does.

**Cost.** A price for each kWh in a currency that the reader does not know, and with no word for a price, is refused as an energy.

A third tester found that any digit before the slash made a price, as in `Received T1/kWh`. Only an amount with a fraction or a currency does now (`TestOnlyMoneyMakesAUnitAPrice`).

**Test.** `TestAPriceHidesNoUnitAndNoFlow` and `TestAColumnThatChangesAReadingsMeaningIsRefused`.
