-- The office's tables. docs/spec/office.md explains them. The words in braces are each database's own types.

CREATE TABLE office (
    version  {int}   NOT NULL,
    ledger   {bytes} NOT NULL,
    position {int}   NOT NULL
);

CREATE TABLE trades (
    position     {int}   PRIMARY KEY,
    id           {bytes} NOT NULL,
    time_ms      {int}   NOT NULL,
    kind         {text}  NOT NULL,
    refusal      {text},
    author       {text},
    counterparty {text},
    deal         {bytes}
);
CREATE INDEX trades_by_author ON trades ((position >> 20), author, position);
CREATE INDEX trades_by_counterparty ON trades ((position >> 20), counterparty, position);
CREATE INDEX trades_left_out ON trades (position, kind) WHERE kind IN ('refused', 'malformed', 'written_off');

CREATE TABLE deals (
    position  {int}   PRIMARY KEY,
    price     {int}   NOT NULL,
    amount_wh {int}   NOT NULL,
    start_s   {int}   NOT NULL,
    end_s     {int}   NOT NULL,
    class_s   {int}   NOT NULL,
    seller    {text}  NOT NULL,
    buyer     {text}  NOT NULL,
    deal      {bytes} NOT NULL UNIQUE
);
CREATE INDEX deals_by_delivery ON deals (class_s, start_s);

CREATE TABLE one_sided (
    position  {int}  PRIMARY KEY,
    price     {int}  NOT NULL,
    amount_wh {int}  NOT NULL,
    start_s   {int}  NOT NULL,
    end_s     {int}  NOT NULL,
    class_s   {int}  NOT NULL,
    seller    {text} NOT NULL,
    buyer     {text} NOT NULL
);
CREATE INDEX one_sided_by_delivery ON one_sided (class_s, start_s);

CREATE TABLE voids (
    position {int}   PRIMARY KEY,
    deal     {bytes} NOT NULL,
    sent_to  {text}  NOT NULL,
    reason   {bytes} NOT NULL
);
CREATE INDEX voids_by_deal ON voids (deal);

CREATE TABLE endings (
    position {int}   PRIMARY KEY,
    deal     {bytes} NOT NULL UNIQUE,
    kind     {text}  NOT NULL
);
