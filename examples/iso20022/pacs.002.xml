<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">
  <FIToFIPmtStsRpt>
    <GrpHdr><MsgId>verdict-1</MsgId><CreDtTm>2026-03-02T09:30:01+01:00</CreDtTm></GrpHdr>
    <TxInfAndSts>
      <OrgnlTxId>rent-1</OrgnlTxId>
      <TxSts>ACCP</TxSts>
      <OrgnlTxRef><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt></OrgnlTxRef>
    </TxInfAndSts>
  </FIToFIPmtStsRpt>
</Document>
