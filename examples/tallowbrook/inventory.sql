-- On MySQL. The shop changes it through its ORM, so the shard has no code.
CREATE TABLE stock (
    item      varchar(20) PRIMARY KEY,
    delivered int NOT NULL,
    on_shelf  int NOT NULL CHECK (on_shelf >= 0)
);
INSERT INTO stock VALUES ('pillar', 500, 500), ('taper', 60, 60), ('tealight', 500, 500);
