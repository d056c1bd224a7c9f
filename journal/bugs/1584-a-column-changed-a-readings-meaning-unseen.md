# 1584. A column changed a reading's meaning unseen

**Status: fixed.**

**Found by.** An independent tester, a model, as a lead. Another model then showed it on real processes.

**How it showed.** A seller had delivered all of its 6,000 Wh. `deal adjust` exited with 0 and billed 150 Wh beside `multiplier` 40, 20 Wh beside `obis` 1-0:1.8.0 or `direction` in, 4,711 Wh from the running count 2.8.0,
1,500 Wh for an hour whose `end_utc` said a quarter, and nothing beside `status` invalid or missing.

**Cause.** The other columns were held against a reading only for its unit, zone, length, end and direction, each under a few exact names. A direction passed unless it was a known word for consumption.

**Fix.** `meaning.go` has a rule for each kind of column, and finds the kind by the words of its name. A factor must be 1, a direction must be a known word for export, an OBIS code must be 2.9.x or 2.29.x, and a status must not deny the reading.
A start or an end under another name is compared as an instant, and no longer as a time of day. A title such as `Multiplier: 40` meets the same rules. The reader refuses, and does not multiply, since a file cannot say whether its factor has been applied.

**Cost.** A sound file needs `--confirm columns` if its factor has been applied, its direction is a code such as `E`, or it labels differences with their register, 2.8.0. A name in a language that the rules lack is still passed over, and so is a status that is only a letter or a number.

A later tester wrote 69 sound files, many of them to provoke these rules, and 28 were refused where 0.4.0 took all. `NULL`, `OK` and `0.0` in a column of remarks or errors now pass. The others, such as `start_date` with a time of midnight, still need `--confirm columns`, which the error names.

**Test.** `TestAColumnThatChangesAReadingsMeaningIsRefused` and `TestATitleThatChangesTheReadingsMeaningIsRefused`.
