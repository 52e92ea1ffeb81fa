<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03">
  <FIToFIPmtStsReq>
    <GrpHdr><MsgId>inquiry-1</MsgId><CreDtTm>2026-03-02T09:31:00+01:00</CreDtTm></GrpHdr>
    <TxInf>
      <OrgnlEndToEndId>invoice-17</OrgnlEndToEndId>
      <OrgnlTxId>rent-1</OrgnlTxId>
      <OrgnlTxRef><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt></OrgnlTxRef>
    </TxInf>
  </FIToFIPmtStsReq>
</Document>
