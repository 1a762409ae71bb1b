-- bank.sql, for MySQL.
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, held bigint NOT NULL DEFAULT 0,
    CONSTRAINT accounts_check CHECK (balance >= held));
INSERT INTO accounts (id, balance)
WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 99) SELECT id, 100 FROM ids;
CREATE TABLE entries (tag varchar(255) COLLATE utf8mb4_bin NOT NULL, step varchar(9) NOT NULL);

CREATE PROCEDURE move(args JSON, step text, of_amount int, of_hold int) BEGIN
    DECLARE account int DEFAULT JSON_VALUE(args, '$.account');
    DECLARE amount bigint DEFAULT JSON_VALUE(args, '$.amount');
    INSERT INTO entries VALUES (COALESCE(JSON_VALUE(args, '$.tag'), ''), step);
    UPDATE accounts SET balance = balance + of_amount * amount, held = held + of_hold * GREATEST(-amount, 0) WHERE id = account;
    SET @gavel_result = (SELECT balance FROM accounts WHERE id = account);
END;

CREATE DATABASE api;
CREATE PROCEDURE api.add(args JSON) CALL shop.move(args, 'add', 1, 0);
CREATE PROCEDURE api.add_try(args JSON) CALL shop.move(args, 'try', 0, 1);
CREATE PROCEDURE api.add_confirm(args JSON) CALL shop.move(args, 'confirm', 1, -1);
CREATE PROCEDURE api.add_cancel(args JSON) CALL shop.move(args, 'cancel', 0, -1);
