-- On PostgreSQL. No table has a unique key, so anything that happened twice would show.
CREATE TABLE orders (id int NOT NULL, item text NOT NULL, quantity int NOT NULL CHECK (quantity > 0));
CREATE TABLE shipments (order_id int NOT NULL, attempt int NOT NULL);
CREATE TABLE tracking (position serial, order_id int NOT NULL, event text NOT NULL);
CREATE TABLE reports (tick text NOT NULL, shipments int NOT NULL);

-- The shipper has no connection of its own. It has the shard call these.
CREATE SCHEMA api;

CREATE FUNCTION api.record_shipment(order_id int, attempt int) RETURNS void LANGUAGE sql AS
    'INSERT INTO shipments VALUES (order_id, attempt)';

CREATE FUNCTION api.record_event(order_id int, event text) RETURNS void LANGUAGE sql AS
    'INSERT INTO tracking VALUES (DEFAULT, order_id, event)';

CREATE FUNCTION api.record_report(tick text) RETURNS void LANGUAGE sql AS
    'INSERT INTO reports SELECT tick, count(*) FROM shipments';
