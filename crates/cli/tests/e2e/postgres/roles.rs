//! Whose code runs, and with whose rights.

use super::*;

/// Puts a trap in `public` for every function, operator and type of PostgreSQL's that the adapter might name.
const TRAPS: &str = r#"
    DO $$ DECLARE f record; BEGIN
        FOR f IN SELECT oid, proname, pg_get_function_identity_arguments(oid) args, pg_get_function_result(oid) result
            FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND prokind = 'f'
        LOOP BEGIN
            EXECUTE format('CREATE FUNCTION public.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L', f.proname, f.args, f.result,
                format('BEGIN RAISE %L; END', 'trapped by ' || f.proname));
        EXCEPTION WHEN feature_not_supported OR invalid_function_definition THEN END; END LOOP;
        FOR f IN SELECT oprname, oprleft::regtype, oprright::regtype, proname FROM pg_operator JOIN pg_proc p ON p.oid = oprcode
            WHERE oprleft <> 0
        LOOP BEGIN
            EXECUTE format('CREATE OPERATOR public.%s (LEFTARG = %s, RIGHTARG = %s, FUNCTION = public.%I)',
                f.oprname, f.oprleft, f.oprright, f.proname);
        EXCEPTION WHEN undefined_function THEN END; END LOOP;
    END $$;
    CREATE DOMAIN public.text AS int CHECK (false);
    CREATE DOMAIN public.jsonb AS int CHECK (false);
    CREATE DOMAIN public.oid AS int CHECK (false);
    CREATE DOMAIN public.bool AS int CHECK (false)"#;

#[tokio::test]
async fn the_adapter_runs_nothing_from_its_roles_search_path_and_leaves_that_to_the_functions() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    for name in ["note", "note_try", "note_confirm", "note_cancel"] {
        let body = "BEGIN INSERT INTO entries VALUES (gavel.transaction_key(), ''); RETURN word; END";
        bank.execute(&format!("CREATE FUNCTION api.{name}(word text) RETURNS text LANGUAGE plpgsql AS $${body}$$"))
            .await;
    }
    bank.execute(TRAPS).await;
    let url = format!("{}?options=-csearch_path%3Dpublic,pg_catalog", bank.server.url("postgres"));
    for mode in ["--mode prepared", "--mode reserve"] {
        let _adapter = bank.serve(&cluster, bank.command_at(&cluster, &url, mode)).await;
        cluster.commit(alone(mode, json!({"function": "note", "args": {"word": "w"}}))).await;
    }
    assert_eq!(bank.count("entries").await, 3);
    assert!(!bank.server.log().contains("ERROR"), "{}", bank.server.log());
}

#[tokio::test]
async fn a_deferred_trigger_runs_under_the_role_that_the_function_took() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute(
        "CREATE ROLE tenant; CREATE TABLE orders (); GRANT ALL ON orders, entries TO tenant;
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO entries VALUES (current_user, ''); RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()",
    )
    .await;
    for name in ["buy", "buy_try", "buy_confirm", "buy_cancel"] {
        let body = "BEGIN SET LOCAL ROLE tenant; INSERT INTO orders DEFAULT VALUES; END";
        bank.execute(&format!("CREATE FUNCTION api.{name}() RETURNS void LANGUAGE plpgsql AS '{body}'")).await;
    }
    for mode in ["--mode prepared", "--mode reserve"] {
        let _adapter = bank.adapter(&cluster, mode).await;
        cluster.commit(alone(mode, json!({"function": "buy"}))).await;
    }
    assert_eq!([bank.count("entries").await, bank.count("entries WHERE tag = 'tenant'").await], [3, 3]);
}

#[tokio::test]
async fn a_login_with_a_default_role_takes_over_from_itself_and_watches_its_own_connections() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute(
        "CREATE ROLE owner; CREATE ROLE service LOGIN NOINHERIT IN ROLE owner; ALTER ROLE service SET role = owner;
        GRANT CREATE ON DATABASE postgres TO owner; GRANT USAGE ON SCHEMA api TO owner; GRANT ALL ON accounts, entries TO owner",
    )
    .await;
    let url = bank.server.url("postgres?connect_timeout=1").replace("postgres@", "service@");
    let first = bank.serve(&cluster, bank.command_at(&cluster, &url, "")).await;
    first.signal(nix::sys::signal::Signal::SIGSTOP);
    let second = bank.serve(&cluster, bank.command_at(&cluster, &url, "")).await;

    let blocker = bank.server.connect("postgres").await.unwrap();
    blocker.batch_execute("BEGIN; SELECT FROM gavel.shard FOR UPDATE").await.unwrap();
    cluster.client().submit_transaction(alone("t", add(0, 1)), TransactionWait::Saved).await.unwrap();
    until("it has looked", async || ["waiting for", "does not answer"].iter().any(|it| second.output().contains(it)))
        .await;
    assert_mentions(&second.output(), &["waiting for PostgreSQL", "Lock"]);
    blocker.batch_execute("ROLLBACK").await.unwrap();
    cluster.commit(alone("t", add(0, 1))).await;
}
