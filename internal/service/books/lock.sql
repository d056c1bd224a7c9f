-- This begins each transaction that writes to PostgreSQL. The server may still be committing for an office that was killed,
-- and the lock waits for that. The limits end the session of one whose machine has died, which would hold the lock for two hours.
SET LOCAL idle_in_transaction_session_timeout = '20s';
SET LOCAL tcp_user_timeout = '20s';
SET LOCAL tcp_keepalives_idle = 5;
SET LOCAL tcp_keepalives_interval = 5;
SET LOCAL tcp_keepalives_count = 3;

-- No limit ends a session that waits for the rest of a statement, such as a COPY, while a pooler keeps its connection alive.
-- So whoever wants the lock ends that session, which undoes its transaction.
DO $$
DECLARE
    office_lock CONSTANT bigint := hashtext('sealed office');
BEGIN
    WHILE NOT pg_try_advisory_xact_lock(office_lock) LOOP
        BEGIN
            PERFORM pg_stat_clear_snapshot();
            PERFORM pg_terminate_backend(a.pid) FROM pg_locks l JOIN pg_stat_activity a ON a.pid = l.pid
            WHERE l.locktype = 'advisory' AND l.granted AND l.objsubid = 1 AND a.datname = current_database()
                AND (CAST(l.classid AS bigint) << 32) | CAST(l.objid AS bigint) = office_lock
                AND a.state = 'active' AND a.wait_event = 'ClientRead' AND a.query_start < clock_timestamp() - interval '20s';
        EXCEPTION WHEN insufficient_privilege THEN
            NULL; -- it is another role's session, which only its own limits or an operator can end
        END;
        PERFORM pg_sleep(0.1);
    END LOOP;
END $$
