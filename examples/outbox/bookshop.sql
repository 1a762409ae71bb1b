CREATE TABLE orders (id serial PRIMARY KEY, title text NOT NULL, has_receipt boolean NOT NULL);
