-- The office's tables. docs/spec/office.md explains them. The words in braces are each database's own types.

CREATE TABLE office (
    version     {int}   NOT NULL,
    ledger      {bytes} NOT NULL,
    position    {int}   NOT NULL,
    unchecked   {int}   NOT NULL,
    grand_total {int}   NOT NULL,
    checksum    {int}   NOT NULL
);

CREATE TABLE trades (
    position     {int}   PRIMARY KEY,
    id           {bytes} NOT NULL,
    time_ms      {int}   NOT NULL,
    kind         {text}  NOT NULL,
    refusal      {text},
    author       {text},
    counterparty {text},
    deal         {bytes},
    checksum     {int}   NOT NULL
);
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
    deal      {bytes} NOT NULL UNIQUE,
    checksum  {int}   NOT NULL
);
CREATE UNIQUE INDEX deals_by_delivery ON deals (class_s, start_s, deal);

CREATE TABLE one_sided (
    position  {int}  PRIMARY KEY,
    price     {int}  NOT NULL,
    amount_wh {int}  NOT NULL,
    start_s   {int}  NOT NULL,
    end_s     {int}  NOT NULL,
    class_s   {int}  NOT NULL,
    seller    {text} NOT NULL,
    buyer     {text} NOT NULL,
    checksum  {int}  NOT NULL
);
CREATE INDEX one_sided_by_delivery ON one_sided (class_s, start_s);

CREATE TABLE voids (
    position {int}   PRIMARY KEY,
    deal     {bytes} NOT NULL,
    sent_to  {text}  NOT NULL,
    reason   {bytes} NOT NULL,
    class_s  {int}   NOT NULL,
    start_s  {int}   NOT NULL,
    checksum {int}   NOT NULL
);
CREATE INDEX voids_by_deal ON voids (deal);
CREATE INDEX voids_by_delivery ON voids (class_s, start_s);

CREATE TABLE endings (
    position {int}   PRIMARY KEY,
    deal     {bytes} NOT NULL UNIQUE,
    kind     {text}  NOT NULL,
    class_s  {int}   NOT NULL,
    start_s  {int}   NOT NULL,
    checksum {int}   NOT NULL
);
CREATE UNIQUE INDEX endings_by_delivery ON endings (class_s, start_s, deal);

CREATE TABLE sums (
    list   {text} NOT NULL,
    major  {int}  NOT NULL,
    member {text} NOT NULL,
    minor  {int}  NOT NULL,
    sum    {int}  NOT NULL,
    PRIMARY KEY (list, major, member, minor)
) {often updated};

CREATE TABLE changes (
    position  {int}   PRIMARY KEY,
    deal      {bytes} NOT NULL,
    kind      {text}  NOT NULL,
    sent_to   {text},
    alone     {int}   NOT NULL,
    revision  {int}   NOT NULL,
    amount_wh {int}   NOT NULL,
    reason    {bytes},
    class_s   {int}   NOT NULL,
    start_s   {int}   NOT NULL,
    checksum  {int}   NOT NULL
);
CREATE INDEX changes_by_delivery ON changes (class_s, start_s, deal);
CREATE INDEX changes_alone ON changes (position) WHERE alone = 1 AND sent_to IS NOT NULL;

CREATE TABLE parties (
    stretch  {int}  NOT NULL,
    member   {text} NOT NULL,
    next     {text} NOT NULL,
    offsets  {text} NOT NULL,
    checksum {int}  NOT NULL,
    PRIMARY KEY (stretch, member)
) {clustered};

CREATE TABLE returns (
    position  {int} PRIMARY KEY,
    posted_at {int} NOT NULL,
    number    {int} NOT NULL,
    checksum  {int} NOT NULL
);

CREATE TABLE totalled (
    position {int}  PRIMARY KEY,
    lacked   {text} NOT NULL,
    total    {int}  NOT NULL,
    checksum {int}  NOT NULL
);

CREATE TABLE days (
    start_s     {int}  PRIMARY KEY,
    end_s       {int}  NOT NULL,
    sale_runs   {text} NOT NULL,
    change_runs {text} NOT NULL,
    total       {int}  NOT NULL,
    checksum    {int}  NOT NULL
);

CREATE TABLE totals (
    start_s  {int}   NOT NULL,
    shard    {int}   NOT NULL,
    accounts {bytes} NOT NULL,
    checksum {int}   NOT NULL,
    PRIMARY KEY (start_s, shard)
);
{uncompressed totals}

-- The views are for people and their own programs. The office reads none of them.

CREATE VIEW stretches AS
WITH RECURSIVE counted (stretch) AS (
    SELECT CAST(0 AS {int}) UNION ALL SELECT stretch + 1 FROM counted WHERE stretch < (SELECT max(stretch) FROM parties)
)
SELECT stretch FROM counted WHERE (SELECT count(*) FROM parties p WHERE p.stretch = counted.stretch AND p.member = '') > 0;

CREATE VIEW party_trades AS
SELECT p.member, CASE WHEN t.author = p.member THEN t.counterparty ELSE t.author END AS other,
    s.stretch, t.position, t.id AS trade, t.time_ms, t.kind, t.deal
FROM stretches s CROSS JOIN parties p CROSS JOIN {each offset} o CROSS JOIN trades t
WHERE p.stretch = s.stretch AND p.member <> '#voids' AND t.position = (p.stretch << 20) + CAST(o.value AS {int})
UNION ALL
SELECT author, counterparty, position >> 20, position, id, time_ms, kind, deal FROM trades
WHERE position BETWEEN (SELECT count(*) << 20 FROM stretches) AND (SELECT position FROM office) AND author IS NOT NULL
UNION ALL
SELECT counterparty, author, position >> 20, position, id, time_ms, kind, deal FROM trades
WHERE position BETWEEN (SELECT count(*) << 20 FROM stretches) AND (SELECT position FROM office) AND counterparty <> coalesce(author, '');

CREATE VIEW party_deals AS
SELECT p.member, CASE WHEN p.member = d.seller THEN 'sold' ELSE 'bought' END AS side, p.other AS counterparty,
    p.stretch, p.position, p.trade, d.deal, d.price, d.start_s, d.end_s, d.amount_wh AS signed_wh,
    coalesce((
        SELECT a.amount_wh FROM changes a
        WHERE a.class_s = d.class_s AND a.start_s = d.start_s AND a.deal = d.deal AND a.kind = 'adjust' AND (a.alone = 1 OR EXISTS (
            SELECT 1 FROM changes b
            WHERE b.class_s = a.class_s AND b.start_s = a.start_s AND b.deal = a.deal AND b.kind = a.kind
                AND b.revision = a.revision AND b.amount_wh = a.amount_wh AND b.sent_to <> a.sent_to))
        ORDER BY a.revision DESC, a.amount_wh LIMIT 1
    ), d.amount_wh) AS amount_wh,
    (SELECT e.position FROM endings e WHERE e.deal = d.deal) AS ended_by
FROM party_trades p CROSS JOIN deals d WHERE d.position = p.position;

CREATE TABLE doubts (
    kind      {text} PRIMARY KEY,
    positions {text} NOT NULL,
    checksum  {int}  NOT NULL
);
