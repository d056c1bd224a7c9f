# Totals by member and day

A statement adds up totals that the office keeps in the background. [The specification](../docs/spec/office.md#totals) describes them.
