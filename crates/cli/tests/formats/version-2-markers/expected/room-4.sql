CREATE TABLE item (id INTEGER PRIMARY KEY, owner INTEGER, label TEXT);
CREATE INDEX item_by_owner ON item (owner);
WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 40) INSERT INTO item (owner, label) SELECT i * 37 % 101, printf('row %060d', i) FROM series;
WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 3) INSERT INTO item (owner, label) SELECT i * 37 % 101, printf('row %060d', i) FROM series;
