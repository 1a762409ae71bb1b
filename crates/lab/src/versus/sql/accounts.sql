-- Both sides call these same functions, on tables that start afresh for each trial.
DROP SCHEMA IF EXISTS api, gavel CASCADE;
CREATE SCHEMA api;
CREATE TABLE api.accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0, pending bigint NOT NULL DEFAULT 0)
    WITH (fillfactor = 70);

CREATE FUNCTION api.add(account int, amount bigint) RETURNS void LANGUAGE plpgsql AS
    'BEGIN UPDATE api.accounts SET balance = balance + amount WHERE id = account; END';
CREATE FUNCTION api.add_try(account int, amount bigint) RETURNS void LANGUAGE plpgsql AS
    'BEGIN UPDATE api.accounts SET pending = pending + amount WHERE id = account; END';
CREATE FUNCTION api.add_confirm(account int, amount bigint) RETURNS void LANGUAGE plpgsql AS
    'BEGIN UPDATE api.accounts SET pending = pending - amount, balance = balance + amount WHERE id = account; END';
CREATE FUNCTION api.add_cancel(account int, amount bigint) RETURNS void LANGUAGE plpgsql AS
    'BEGIN UPDATE api.accounts SET pending = pending - amount WHERE id = account; END';
