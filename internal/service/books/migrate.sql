-- From version 1 of the tables to version 2. migrate.go then replaces each row.

ALTER TABLE office ADD unchecked {int} NOT NULL DEFAULT 0;
ALTER TABLE office ADD grand_total {int} NOT NULL DEFAULT 0;
ALTER TABLE office ADD checksum {int} NOT NULL DEFAULT 0;
ALTER TABLE trades ADD checksum {int} NOT NULL DEFAULT 0;
ALTER TABLE one_sided ADD checksum {int} NOT NULL DEFAULT 0;

ALTER TABLE deals ADD checksum {int} NOT NULL DEFAULT 0;
DROP INDEX deals_by_delivery;
CREATE UNIQUE INDEX deals_by_delivery ON deals (class_s, start_s, deal);

ALTER TABLE voids ADD class_s {int} NOT NULL DEFAULT 0;
ALTER TABLE voids ADD start_s {int} NOT NULL DEFAULT 0;
ALTER TABLE voids ADD checksum {int} NOT NULL DEFAULT 0;
CREATE INDEX voids_by_delivery ON voids (class_s, start_s);

ALTER TABLE endings ADD class_s {int} NOT NULL DEFAULT 0;
ALTER TABLE endings ADD start_s {int} NOT NULL DEFAULT 0;
ALTER TABLE endings ADD checksum {int} NOT NULL DEFAULT 0;
CREATE UNIQUE INDEX endings_by_delivery ON endings (class_s, start_s, deal);

-- An office of version 1 that still runs must add no row. SQLite refuses one that lacks a column anyway.
{fence}
