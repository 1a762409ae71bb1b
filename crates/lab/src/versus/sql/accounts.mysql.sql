-- accounts.sql, for MySQL. The direct side has a procedure of its own, which need not read JSON.
DROP DATABASE IF EXISTS api;
DROP TABLE IF EXISTS gavel_shard, gavel_votes, gavel_settled;
CREATE DATABASE api;
CREATE TABLE api.accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0, pending bigint NOT NULL DEFAULT 0);

CREATE PROCEDURE api.add_directly(account int, amount bigint)
    UPDATE accounts SET balance = balance + amount WHERE id = account;
CREATE PROCEDURE api.add(args JSON)
    UPDATE accounts SET balance = balance + JSON_VALUE(args, '$.amount') WHERE id = CAST(JSON_VALUE(args, '$.account') AS SIGNED);
CREATE PROCEDURE api.add_try(args JSON)
    UPDATE accounts SET pending = pending + JSON_VALUE(args, '$.amount') WHERE id = CAST(JSON_VALUE(args, '$.account') AS SIGNED);
CREATE PROCEDURE api.add_confirm(args JSON)
    UPDATE accounts SET pending = pending - JSON_VALUE(args, '$.amount'), balance = balance + JSON_VALUE(args, '$.amount')
    WHERE id = CAST(JSON_VALUE(args, '$.account') AS SIGNED);
CREATE PROCEDURE api.add_cancel(args JSON)
    UPDATE accounts SET pending = pending - JSON_VALUE(args, '$.amount') WHERE id = CAST(JSON_VALUE(args, '$.account') AS SIGNED);
