vatkeep_sdk::export!(vatkeep_payments::bank::run);
vatkeep_sdk::routine! {
    payments: [pay, pay_row, pay_rows, cancel, return_payment, request, accept, decline],
    reads: [ledger_address,
        address, check_payee, payment, queued, requests, statement, balance_at, currency, follow, window, window_payments,
        paid_rows, payroll_payers, look_up, without_details, evidence
    ],
    repeatable: [pay, pay_row, pay_rows, cancel, return_payment, request, accept, decline],
    private: [set_aliases, add_aliases, remove_aliases, pay, pay_row, pay_rows, return_payment, request, payer],
}
