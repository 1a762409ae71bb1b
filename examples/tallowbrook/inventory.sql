-- Every customer wants the same few rows, so this shard runs in reserve mode, which holds no lock while Gavel decides.
CREATE TABLE stock (
    item      text PRIMARY KEY,
    delivered int NOT NULL,
    on_shelf  int NOT NULL,
    reserved  int NOT NULL DEFAULT 0,
    CHECK (reserved BETWEEN 0 AND on_shelf)
);
INSERT INTO stock VALUES ('pillar', 500, 500), ('taper', 60, 60), ('tealight', 500, 500);

CREATE SCHEMA api;

CREATE FUNCTION api.take_try(wanted text, quantity int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    -- Until it was cancelled, a negative reservation would free what others have reserved.
    IF quantity <= 0 THEN RAISE 'the quantity must be positive'; END IF;
    UPDATE stock SET reserved = reserved + quantity WHERE item = wanted AND on_shelf - reserved >= quantity;
    IF NOT FOUND THEN RAISE 'there are not % of % left', quantity, wanted; END IF;
END $$;

CREATE FUNCTION api.take_confirm(wanted text, quantity int) RETURNS void LANGUAGE sql AS
    'UPDATE stock SET reserved = reserved - quantity, on_shelf = on_shelf - quantity WHERE item = wanted';

CREATE FUNCTION api.take_cancel(wanted text, quantity int) RETURNS void LANGUAGE sql AS
    'UPDATE stock SET reserved = reserved - quantity WHERE item = wanted';
