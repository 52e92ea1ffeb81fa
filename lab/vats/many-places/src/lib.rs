//! A schema of about 2,200 places: an enum of 180 currencies, in each of the twelve amounts of an invoice.

use vatkeep_sdk::prelude::*;

vat!(Books);
export!(run);
vatkeep_sdk::routine! { payments: [*], reads: [] }

#[record]
#[rustfmt::skip]
#[allow(clippy::upper_case_acronyms)]
pub enum Currency {
    AAA, AAB, AAC, AAD, AAE, AAF, AAG, AAH, ABA, ABB, ABC, ABD, ABE, ABF, ABG, ABH, ACA, ACB, ACC, ACD,
    ACE, ACF, ACG, ACH, ADA, ADB, ADC, ADD, ADE, ADF, ADG, ADH, AEA, AEB, AEC, AED, AEE, AEF, AEG, AEH,
    AFA, AFB, AFC, AFD, AFE, AFF, AFG, AFH, AGA, AGB, AGC, AGD, AGE, AGF, AGG, AGH, AHA, AHB, AHC, AHD,
    AHE, AHF, AHG, AHH, BAA, BAB, BAC, BAD, BAE, BAF, BAG, BAH, BBA, BBB, BBC, BBD, BBE, BBF, BBG, BBH,
    BCA, BCB, BCC, BCD, BCE, BCF, BCG, BCH, BDA, BDB, BDC, BDD, BDE, BDF, BDG, BDH, BEA, BEB, BEC, BED,
    BEE, BEF, BEG, BEH, BFA, BFB, BFC, BFD, BFE, BFF, BFG, BFH, BGA, BGB, BGC, BGD, BGE, BGF, BGG, BGH,
    BHA, BHB, BHC, BHD, BHE, BHF, BHG, BHH, CAA, CAB, CAC, CAD, CAE, CAF, CAG, CAH, CBA, CBB, CBC, CBD,
    CBE, CBF, CBG, CBH, CCA, CCB, CCC, CCD, CCE, CCF, CCG, CCH, CDA, CDB, CDC, CDD, CDE, CDF, CDG, CDH,
    CEA, CEB, CEC, CED, CEE, CEF, CEG, CEH, CFA, CFB, CFC, CFD, CFE, CFF, CFG, CFH, CGA, CGB, CGC, CGD,
}

#[record]
pub struct Money {
    amount: i64,
    currency: Currency,
}

#[record]
pub struct Amounts {
    gross: Money,
    net: Money,
    fee: Money,
    tax: Money,
}

#[record]
pub struct Invoice {
    ordered: Amounts,
    shipped: Amounts,
    billed: Amounts,
}

#[object]
pub struct Books {
    invoices: Map<u64, Invoice>,
}

impl Vat for Books {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Books { invoices: Map::new() }))
    }
}

#[methods]
impl Books {}
