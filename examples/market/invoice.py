#!/usr/bin/env python3
"""Writes an invoice for each member, from the output of `sealed statement` alone.

Usage: invoice.py STATEMENT_CSV ITEMS_CSV FOLDER

The two files are those of one period and one --as-of, the second with --items. It writes nothing unless the items add up to every line.
"""

import csv
import sys
from collections import defaultdict
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

Row = dict[str, str]
TAX = Decimal("0.19")  # on what a member buys; a household's sales bear none


def read(path: str) -> dict[str, list[Row]]:
    """Returns each member's rows. A name that looks like a number is written as a formula, for spreadsheets."""
    rows = defaultdict(list)
    with open(path, newline="") as file:
        for row in csv.DictReader(file):
            rows[row["member"].strip('="')].append(row)
    return rows


def cents(amount: Decimal) -> Decimal:
    return amount.quantize(Decimal("0.01"), ROUND_HALF_UP)


def invoice(member: str, line: Row, items: list[Row]) -> str:
    for side in ("sold", "bought"):
        for column in ("wh", "value"):
            if sum(Decimal(item[column]) for item in items if item["side"] == side) != Decimal(line[f"{side}_{column}"]):
                sys.exit(f"the items of {member} do not add up to its {side}_{column}; print both files with the same --as-of")
    bought, sold = cents(Decimal(line["bought_value"])), cents(Decimal(line["sold_value"]))
    text = [f"Invoice for {member}, for the period from {line['start']}", ""]
    for item in items:
        note = "" if item["amount_wh"] == item["signed_wh"] else f"  (the meter shows {item['amount_wh']} of {item['signed_wh']} Wh)"
        text.append(f"{item['delivery_start']}  {item['side']:6}  {item['wh']:>6} Wh  {item['value']:>14}  trade {item['trade']}{note}")
    totals = {"Bought": bought, "Tax": cents(bought * TAX), "Sold": -sold}
    totals["To pay"] = sum(totals.values(), Decimal(0))
    return "\n".join([*text, "", *(f"{name:8}{amount:>12}" for name, amount in totals.items()), ""])


def main(statement_file: str, items_file: str, folder: str) -> None:
    lines, items = read(statement_file), read(items_file)
    if items.keys() - lines.keys() or any(len(own) != 1 for own in lines.values()):
        sys.exit("the statement must have one line for each member that has items; print it without --interval")
    invoices = {member: invoice(member, line, items[member]) for member, (line,) in lines.items()}
    Path(folder).mkdir(exist_ok=True)
    for member, text in invoices.items():
        Path(folder, member + ".txt").write_text(text)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
