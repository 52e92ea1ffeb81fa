<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10">
  <PmtRtr>
    <GrpHdr>
      <MsgId>message-2</MsgId>
      <CreDtTm>2026-03-03T14:00:00+01:00</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>return-1</RtrId>
      <OrgnlTxId>rent-1</OrgnlTxId>
      <OrgnlIntrBkSttlmDt>2026-03-02</OrgnlIntrBkSttlmDt>
      <RtrdIntrBkSttlmAmt Ccy="EUR">5.00</RtrdIntrBkSttlmAmt>
      <InstdAgt><FinInstnId><BICFI>NORTDEFF</BICFI></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
