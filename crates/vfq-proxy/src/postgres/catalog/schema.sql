-- The parts of PostgreSQL's catalogs that tools read to list tables and columns.
ATTACH ':memory:' AS pg_catalog;
ATTACH ':memory:' AS information_schema;

CREATE TABLE pg_catalog.pg_namespace (oid INTEGER, nspname TEXT, nspowner INTEGER DEFAULT 10, nspacl TEXT);
INSERT INTO pg_namespace (oid, nspname) VALUES (11, 'pg_catalog'), (2200, 'public');

CREATE TABLE pg_catalog.pg_database (
  oid INTEGER DEFAULT 5, datname TEXT DEFAULT 'vfq', datdba INTEGER DEFAULT 10, encoding INTEGER DEFAULT 6,
  datlocprovider TEXT DEFAULT 'c', datistemplate BOOLEAN DEFAULT FALSE, datallowconn BOOLEAN DEFAULT TRUE,
  datcollate TEXT DEFAULT 'C', datctype TEXT DEFAULT 'C', daticulocale TEXT, daticurules TEXT, datacl TEXT
);
INSERT INTO pg_database DEFAULT VALUES;

CREATE TABLE pg_catalog.pg_class (
  oid INTEGER DEFAULT 16384, relname TEXT DEFAULT 'records', relnamespace INTEGER DEFAULT 2200, relkind TEXT DEFAULT 'r',
  reltype INTEGER DEFAULT 0, reloftype INTEGER DEFAULT 0, relowner INTEGER DEFAULT 10, relam INTEGER DEFAULT 0,
  reltablespace INTEGER DEFAULT 0, reltoastrelid INTEGER DEFAULT 0, reltuples INTEGER DEFAULT -1, relchecks INTEGER DEFAULT 0,
  relpersistence TEXT DEFAULT 'p', relreplident TEXT DEFAULT 'd', relhasindex BOOLEAN DEFAULT FALSE, relhasrules BOOLEAN DEFAULT FALSE,
  relhastriggers BOOLEAN DEFAULT FALSE, relhassubclass BOOLEAN DEFAULT FALSE, relrowsecurity BOOLEAN DEFAULT FALSE,
  relforcerowsecurity BOOLEAN DEFAULT FALSE, relispartition BOOLEAN DEFAULT FALSE, relacl TEXT, reloptions TEXT, relpartbound TEXT
);
INSERT INTO pg_class DEFAULT VALUES;

CREATE TABLE pg_catalog.pg_type (
  oid INTEGER, typname TEXT, typreceive TEXT, typarray INTEGER, typnamespace INTEGER DEFAULT 11, typtype TEXT DEFAULT 'b',
  typsend TEXT, typlen INTEGER DEFAULT -1, typbasetype INTEGER DEFAULT 0, typrelid INTEGER DEFAULT 0, typelem INTEGER DEFAULT 0,
  typtypmod INTEGER DEFAULT -1, typcollation INTEGER DEFAULT 0, typnotnull BOOLEAN DEFAULT FALSE, typdefault TEXT
);

CREATE TABLE pg_catalog.pg_attribute (
  attnum INTEGER PRIMARY KEY, attname TEXT, atttypid INTEGER, atttypmod INTEGER, attrelid INTEGER DEFAULT 16384,
  attlen INTEGER DEFAULT -1, attndims INTEGER DEFAULT 0, attcollation INTEGER DEFAULT 0, attstattarget INTEGER DEFAULT -1,
  attnotnull BOOLEAN DEFAULT FALSE, atthasdef BOOLEAN DEFAULT FALSE, attisdropped BOOLEAN DEFAULT FALSE, attstorage TEXT DEFAULT 'p',
  attidentity TEXT DEFAULT '', attgenerated TEXT DEFAULT '', attcompression TEXT DEFAULT '', attacl TEXT
);

CREATE TABLE pg_catalog.pg_description (objsubid INTEGER, description TEXT, objoid INTEGER DEFAULT 16384, classoid INTEGER DEFAULT 1259);

CREATE TABLE pg_catalog.pg_settings (name TEXT, setting TEXT);

-- These have no rows, but are the optional side of joins.
CREATE TABLE pg_catalog.pg_am (oid INTEGER, amname TEXT);
CREATE TABLE pg_catalog.pg_attrdef (oid INTEGER, adrelid INTEGER, adnum INTEGER, adbin TEXT);
CREATE TABLE pg_catalog.pg_collation (oid INTEGER, collname TEXT, collnamespace INTEGER);
CREATE TABLE pg_catalog.pg_constraint (oid INTEGER, conname TEXT, contype TEXT, conrelid INTEGER, confrelid INTEGER);
CREATE TABLE pg_catalog.pg_tablespace (oid INTEGER, spcname TEXT);

CREATE TABLE pg_catalog.pg_tables (
  schemaname TEXT DEFAULT 'public', tablename TEXT DEFAULT 'records', tableowner TEXT DEFAULT 'vfq', tablespace TEXT,
  hasindexes BOOLEAN DEFAULT FALSE, hasrules BOOLEAN DEFAULT FALSE, hastriggers BOOLEAN DEFAULT FALSE, rowsecurity BOOLEAN DEFAULT FALSE
);
INSERT INTO pg_tables DEFAULT VALUES;

CREATE TABLE information_schema.schemata (schema_name TEXT, catalog_name TEXT DEFAULT 'vfq');
INSERT INTO schemata (schema_name) SELECT nspname FROM pg_namespace;

CREATE TABLE information_schema.tables (table_catalog TEXT, table_schema TEXT, table_name TEXT, table_type TEXT);
INSERT INTO tables VALUES ('vfq', 'public', 'records', 'BASE TABLE');

CREATE TABLE information_schema.columns (
  table_catalog TEXT DEFAULT 'vfq', table_schema TEXT DEFAULT 'public', table_name TEXT DEFAULT 'records', column_name TEXT,
  ordinal_position INTEGER PRIMARY KEY, column_default TEXT, is_nullable TEXT DEFAULT 'YES', data_type TEXT,
  character_maximum_length INTEGER, numeric_precision INTEGER, numeric_scale INTEGER, udt_name TEXT
);
