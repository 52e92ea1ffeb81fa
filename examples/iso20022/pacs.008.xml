<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>message-1</MsgId>
      <CreDtTm>2026-03-02T09:30:00+01:00</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
      <InstgAgt><FinInstnId><BICFI>NORTDEFF</BICFI></FinInstnId></InstgAgt>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>invoice-17</EndToEndId>
        <TxId>rent-1</TxId>
      </PmtId>
      <PmtTpInf>
        <SvcLvl><Cd>SEPA</Cd></SvcLvl>
        <LclInstrm><Cd>INST</Cd></LclInstrm>
      </PmtTpInf>
      <IntrBkSttlmAmt Ccy="EUR">45.00</IntrBkSttlmAmt>
      <AccptncDtTm>2026-03-02T09:30:00+01:00</AccptncDtTm>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr>
        <Nm>Ann Archer</Nm>
        <PstlAdr><StrtNm>Lindenstraße</StrtNm><BldgNb>12</BldgNb><PstCd>04109</PstCd><TwnNm>Leipzig</TwnNm><Ctry>DE</Ctry></PstlAdr>
      </Dbtr>
      <DbtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>NORTDEFF</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>SOUTFRPPXXX</BICFI></FinInstnId></CdtrAgt>
      <Cdtr>
        <Nm>Baker &amp; Sons</Nm>
        <PstlAdr><StrtNm>Rue des Écoles</StrtNm><BldgNb>3</BldgNb><PstCd>69001</PstCd><TwnNm>Lyon</TwnNm><Ctry>FR</Ctry></PstlAdr>
      </Cdtr>
      <CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
      <RmtInf><Ustrd>किराया</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
