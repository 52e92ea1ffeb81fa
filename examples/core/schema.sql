-- A small core system. Its customers' money is here, and Vatkeep has only its position with the other banks.

CREATE TABLE accounts (
    iban text PRIMARY KEY,
    name text NOT NULL,
    balance bigint NOT NULL,
    is_open boolean NOT NULL DEFAULT true,
    CONSTRAINT has_funds CHECK (balance >= 0 OR iban = 'suspense')
);

-- One row: what the accounts began with, and how far the worker has read the bank's feed.
CREATE TABLE books (opening bigint NOT NULL, cursor text);

-- A customer is debited when the order is taken, and gets the money back if it is released.
CREATE TABLE outgoing (
    id text PRIMARY KEY,
    payer text NOT NULL REFERENCES accounts,
    bank text NOT NULL,
    payee text NOT NULL,
    payee_name text NOT NULL,
    amount bigint NOT NULL CHECK (amount > 0),
    remittance text,
    deadline timestamptz NOT NULL,
    state text NOT NULL DEFAULT 'open' CHECK (state IN ('open', 'committed', 'released')),
    code text
);
CREATE INDEX ON outgoing (deadline) WHERE state = 'open';

-- A customer is credited only at the commit. An open offer with no code is accepted.
CREATE TABLE incoming (
    key text PRIMARY KEY,
    id text NOT NULL,
    bank text NOT NULL,
    iban text,
    payer_name text,
    amount bigint NOT NULL,
    remittance text,
    state text NOT NULL DEFAULT 'open' CHECK (state IN ('open', 'committed', 'released')),
    code text
);
CREATE INDEX ON incoming (key) WHERE state = 'open';

-- A German IBAN. `D` and `E` count as 13 and 14.
CREATE FUNCTION iban(bank_code bigint, number bigint) RETURNS text IMMUTABLE LANGUAGE sql
RETURN 'DE' || lpad((98 - ((bank_code * 10000000000 + number) % 97 * 1000000 + 131400) % 97)::text, 2, '0')
    || lpad(bank_code::text, 8, '0') || lpad(number::text, 10, '0');

CREATE PROCEDURE open_accounts(bank_code bigint, count bigint, balance bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT iban(bank_code, n), 'Customer ' || n, balance FROM generate_series(1, count) n;
    INSERT INTO accounts VALUES ('suspense', 'Money that no customer is known to have', 0, false);
    INSERT INTO books VALUES (count * balance);
$$;

-- A version 7 UUID, which can be pruned.
CREATE FUNCTION new_id() RETURNS text LANGUAGE sql
RETURN (lpad(to_hex((extract(epoch FROM clock_timestamp()) * 1000)::bigint), 12, '0')
    || '7' || substr(replace(gen_random_uuid()::text, '-', ''), 14))::uuid::text;

-- What a customer's application calls. Returns the payment's ID.
CREATE FUNCTION pay(payer text, bank text, payee text, payee_name text, amount bigint, remittance text DEFAULT NULL)
RETURNS text LANGUAGE sql AS $$
    UPDATE accounts SET balance = balance - amount WHERE iban = payer;
    INSERT INTO outgoing VALUES (new_id(), payer, bank, payee, payee_name, amount, remittance, now() + '20 s') RETURNING id;
$$;

-- The position is what the other banks owe this one, and equals its settlement account whenever nothing is open.
CREATE VIEW summary AS SELECT
    (SELECT sum(balance) FROM accounts) + (SELECT coalesce(sum(amount), 0) FROM outgoing WHERE state = 'open')
        - (SELECT opening FROM books) AS position,
    (SELECT count(*) FROM outgoing WHERE state = 'open') + (SELECT count(*) FROM incoming WHERE state = 'open') AS open,
    (SELECT balance FROM accounts WHERE iban = 'suspense') AS suspense;

-- Takes rows of the bank's feed, any of which may have come before. Returns the verdict on each offer that is open.
CREATE FUNCTION take(page jsonb) RETURNS TABLE (key text, code text) LANGUAGE sql AS $$
    -- The codes are ISO 20022's, for a wrong account, a closed one and a wrong name.
    INSERT INTO incoming (key, id, bank, iban, payer_name, amount, remittance, code)
    SELECT row.key, id, bank, iban, details #>> '{payer,name}', amount, details ->> 'remittance', CASE
        WHEN iban IS NULL THEN 'AC01'
        WHEN NOT is_open THEN 'AC04'
        WHEN lower(name) <> lower(details #>> '{payee,name}') THEN 'BE01'
    END
    FROM jsonb_to_recordset(page) AS row (key text, event text, id text, bank text, amount bigint, details jsonb)
    LEFT JOIN accounts ON iban = details #>> '{payee,account}'
    WHERE event = 'offered'
    ON CONFLICT DO NOTHING;

    WITH ends AS (
        SELECT DISTINCT ON (key) *
        FROM jsonb_to_recordset(page) AS row (key text, direction text, event text, id text, bank text, amount bigint, code text, deadline numeric)
        WHERE event <> 'offered'
    ), sent AS (
        UPDATE outgoing SET state = event, code = ends.code FROM ends
        WHERE direction = 'out' AND ends.deadline IS NOT NULL AND outgoing.id = ends.id AND state = 'open'
        RETURNING payer, outgoing.amount, state
    ), received AS (
        -- Any other commit is money that moved with no offer, or by another's order.
        INSERT INTO incoming AS known (key, id, bank, amount, state, code)
        SELECT key, id, bank, CASE direction WHEN 'in' THEN amount ELSE -amount END, event, code FROM ends
        WHERE direction = 'in' OR deadline IS NULL
            OR NOT EXISTS (SELECT FROM outgoing WHERE outgoing.id = ends.id AND state IN ('open', event))
        ON CONFLICT (key) DO UPDATE SET state = excluded.state, code = coalesce(known.code, excluded.code)
        WHERE known.state = 'open'
        RETURNING CASE WHEN code IS NULL THEN iban END AS iban, amount, state
    ), credits AS (
        SELECT payer AS iban, amount FROM sent WHERE state = 'released'
        UNION ALL SELECT coalesce(iban, 'suspense'), amount FROM received WHERE state = 'committed'
    )
    UPDATE accounts SET balance = balance + total
    FROM (SELECT iban, sum(amount) AS total FROM credits GROUP BY iban) AS sums WHERE accounts.iban = sums.iban;

    SELECT key, code FROM incoming
    WHERE state = 'open' AND key IN (SELECT value ->> 'key' FROM jsonb_array_elements(page));
$$;

-- For an order that the bank has turned down, and does not have. It is given back only after its last try.
CREATE PROCEDURE take_refusal(order_id text, why text, is_last boolean) LANGUAGE sql AS $$
    WITH refused AS (
        UPDATE outgoing SET code = why, state = CASE WHEN is_last THEN 'released' ELSE state END
        WHERE id = order_id AND state = 'open' RETURNING payer, amount
    )
    UPDATE accounts SET balance = balance + amount FROM refused WHERE iban = payer AND is_last;
$$;
