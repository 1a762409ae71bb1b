-- Every call leaves a row in `entries`, which has no key, so that a call made twice shows.
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, held bigint NOT NULL DEFAULT 0, CHECK (balance >= held));
INSERT INTO accounts SELECT id, 100 FROM generate_series(0, 99) id;
CREATE TABLE entries (tag text NOT NULL, step text NOT NULL);

CREATE SCHEMA api;
CREATE FUNCTION api.add(account int, amount bigint, tag text DEFAULT '') RETURNS bigint LANGUAGE sql AS $$
    INSERT INTO entries VALUES (tag, 'add');
    UPDATE accounts SET balance = balance + amount WHERE id = account RETURNING balance;
$$;
CREATE FUNCTION api.add_try(account int, amount bigint, tag text DEFAULT '') RETURNS void LANGUAGE sql AS $$
    INSERT INTO entries VALUES (tag, 'try');
    UPDATE accounts SET held = held + greatest(-amount, 0) WHERE id = account;
$$;
CREATE FUNCTION api.add_confirm(account int, amount bigint, tag text DEFAULT '') RETURNS void LANGUAGE sql AS $$
    INSERT INTO entries VALUES (tag, 'confirm');
    UPDATE accounts SET held = held - greatest(-amount, 0), balance = balance + amount WHERE id = account;
$$;
CREATE FUNCTION api.add_cancel(account int, amount bigint, tag text DEFAULT '') RETURNS void LANGUAGE sql AS $$
    INSERT INTO entries VALUES (tag, 'cancel');
    UPDATE accounts SET held = held - greatest(-amount, 0) WHERE id = account;
$$;
