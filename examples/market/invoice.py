#!/usr/bin/env python3
"""Writes an invoice for each member, from the output of `sealed statement` alone.

Usage: invoice.py STATEMENT_CSV ITEMS_CSV FOLDER [CLOSING]

The two files are those of one period and one --as-of, the second with --items. Each invoice names CLOSING, by which its member can check it.
A member whose items do not add up to its line gets no invoice, and is named at the end.
"""

import csv
import sys
from collections import defaultdict
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

Row = dict[str, str]
TAX = Decimal("0.19")  # on what a member buys; a household's sales bear none
SUMS = {f"{side}_{column}": (side, column) for side in ("sold", "bought") for column in ("wh", "value")}  # of a line, and what each adds up


def read(path: str) -> dict[str, list[Row]]:
    """Returns each member's rows. A name that looks like a number is written as a formula, for spreadsheets."""
    rows = defaultdict(list)
    with open(path, newline="") as file:
        for row in csv.DictReader(file):
            rows[row["member"].strip('="')].append(row)
    return rows


def cents(amount: Decimal) -> Decimal:
    return amount.quantize(Decimal("0.01"), ROUND_HALF_UP)


def adds_up(line: Row, items: list[Row]) -> bool:
    return all(sum(Decimal(item[column]) for item in items if item["side"] == side) == Decimal(line[name]) for name, (side, column) in SUMS.items())


def invoice(member: str, line: Row, items: list[Row], closing: str) -> str:
    bought, sold = cents(Decimal(line["bought_value"])), cents(Decimal(line["sold_value"]))
    text = [f"Invoice for {member}, for the period from {line['start']}" + (f", closed with {closing}" if closing else ""), ""]
    for item in items:
        note = "" if item["amount_wh"] == item["signed_wh"] else f"  (the meter shows {item['amount_wh']} of {item['signed_wh']} Wh)"
        text.append(f"{item['delivery_start']}  {item['side']:6}  {item['wh']:>6} Wh  {item['value']:>14}  trade {item['trade']}{note}")
    totals = {"Bought": bought, "Tax": cents(bought * TAX), "Sold": -sold}
    totals["To pay"] = sum(totals.values(), Decimal(0))
    return "\n".join([*text, "", *(f"{name:8}{amount:>12}" for name, amount in totals.items()), ""])


def main(statement_file: str, items_file: str, folder: str, closing: str = "") -> None:
    lines, items = read(statement_file), read(items_file)
    if len({row["start"] for own in [*lines.values(), *items.values()] for row in own}) > 1:
        sys.exit("the two files must be for one period; print them with the same --month and --zone, and without --interval")
    invoices, left = {}, []
    for member in sorted(lines.keys() | items.keys()):
        # A member to whom no whole Wh falls has no line, though it may have items, as when its only deal was lowered to nothing.
        line = lines[member][0] if member in lines else {"start": items[member][0]["start"]} | dict.fromkeys(SUMS, "0")
        if adds_up(line, items[member]):
            invoices[Path(folder, member + ".txt")] = invoice(member, line, items[member], closing)
        else:
            left.append(member)
    if old := sorted(set(Path(folder).glob("*.txt")) - invoices.keys()):
        sys.exit(f"{old[0]} is from an earlier run, and would pass for one of these invoices; give an empty folder")
    Path(folder).mkdir(exist_ok=True)
    for path, text in invoices.items():
        path.write_text(text)
    if left:
        sys.exit(f"there is no invoice for {', '.join(left)}, whose items do not add up to their lines; print both files with the same --as-of")


if __name__ == "__main__":
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    main(*sys.argv[1:])
