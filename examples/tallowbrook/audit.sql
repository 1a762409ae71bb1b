-- Runs on the orders server, with copies of the other server's stock and of what the customers were told.
CREATE TEMP TABLE stock (item text, delivered int, on_shelf int);
\copy stock FROM stock.tsv
CREATE TEMP TABLE answers (order_id int, status int);
\copy answers FROM answers.csv CSV

CREATE TEMP VIEW by_item AS
SELECT *, (SELECT coalesce(sum(quantity), 0) FROM orders WHERE orders.item = stock.item) AS sold FROM stock;

CREATE TEMP VIEW by_order AS
SELECT order_id, status,
    (SELECT count(*) FROM orders WHERE id = answers.order_id) AS records,
    (SELECT count(*) FROM shipments WHERE order_id = answers.order_id) AS shipments
FROM answers;

CREATE TEMP VIEW claims (claim, holds) AS VALUES
    ('the stock adds up', (SELECT bool_and(on_shelf + sold = delivered) FROM by_item)),
    ('each order has one record and one shipment',
        (SELECT bool_and(records = 1 AND shipments = 1) FROM by_order WHERE status = 201)),
    ('each parcel has its three events, in order',
        (SELECT bool_and(ARRAY(SELECT event FROM tracking WHERE order_id = id ORDER BY position) = '{labelled,collected,delivered}')
        FROM orders)),
    ('each tick of the schedule made one report', (SELECT count(*) > 0 AND count(*) = count(DISTINCT tick) FROM reports)),
    ('a refused order left no trace', (SELECT bool_and(records + shipments = 0) FROM by_order WHERE status <> 201)),
    ('the paused shipper lost jobs to the other', EXISTS (SELECT FROM shipments WHERE attempt > 1));

\pset footer off
SELECT * FROM by_item ORDER BY item;
SELECT status AS http_status, records, shipments, count(*) AS orders FROM by_order GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
SELECT * FROM claims;

DO $$ BEGIN
    IF EXISTS (SELECT FROM claims WHERE holds IS NOT TRUE) THEN RAISE 'the books are wrong'; END IF;
END $$;
