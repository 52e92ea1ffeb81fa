"""Banks with cores and ISO 20022 workers on `net.py`, and small messages for them."""

import datetime
import pathlib
import re
import subprocess
import urllib.error
import urllib.parse
import urllib.request
import xml.etree.ElementTree as ET
from concurrent.futures import ThreadPoolExecutor, wait

from net import PROGRAM, Ref, must

ISO = "urn:iso:std:iso:20022:tech:xsd:"
SECRET = "s" * 40
BICS = {"north": "NORTDEFF", "south": "SOUTFRPP", "west": "WESTIE2D"}
POOL = ThreadPoolExecutor(16)
ACCOUNT = 100


def day(offset=0):
    return str(datetime.datetime.now(datetime.timezone.utc).date() + datetime.timedelta(offset))


def text(element, path):
    """`path` is such as `Rsn/Cd`, at any depth."""
    return element.findtext(".//" + "/".join("{*}" + it for it in path.split("/")))


def show(element):
    return re.sub(r' xmlns:ns\d+="[^"]*"|ns\d+:', "", ET.tostring(element, encoding="unicode"))


def tag(name, value):
    return "" if value is None else f"<{name}>{value}</{name}>"


def agent(name, bank):
    return tag(name, bank and f"<FinInstnId><BICFI>{BICS.get(bank, bank)}</BICFI></FinInstnId>")


def document(version, body, inside):
    return f'<Document xmlns="{ISO}{version}"><{body}>{inside}</{body}></Document>'


def account(name, number):
    kind = "<IBAN>{}</IBAN>" if number.startswith(("DE", "FR", "IE")) else "<Othr><Id>{}</Id></Othr>"
    return tag(name, tag("Id", kind.format(number)))


def payment(source, to, amount, *, tx=None, uetr=None, instr=None, e2e="NOTPROVIDED", msg="m1", date=None, created=None,
            payer="DE89370400440532013000", payee="FR7630006000011234567890189", more="", currency="EUR"):
    date = date or day()
    head = tag("MsgId", msg) + tag("CreDtTm", created or f"{date}T00:00:01Z") + tag("NbOfTxs", 1)
    head += "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
    ids = tag("InstrId", instr) + tag("EndToEndId", e2e) + tag("TxId", tx) + tag("UETR", uetr)
    body = tag("PmtId", ids) + f'<IntrBkSttlmAmt Ccy="{currency}">{amount}</IntrBkSttlmAmt>' + tag("IntrBkSttlmDt", date)
    body += tag("ChrgBr", "SLEV") + agent("InstgAgt", source) + agent("InstdAgt", to)
    body += tag("Dbtr", tag("Nm", "Ida Payer")) + account("DbtrAcct", payer) + agent("DbtrAgt", source)
    body += agent("CdtrAgt", to) + tag("Cdtr", tag("Nm", "Olaf Payee")) + account("CdtrAcct", payee) + more
    return document("pacs.008.001.08", "FIToFICstmrCdtTrf", tag("GrpHdr", head) + tag("CdtTrfTxInf", body))


def original(*, msg=None, name="pacs.008.001.08", created=None, instr=None, e2e=None, tx=None, uetr=None):
    group = tag("OrgnlGrpInf", msg and tag("OrgnlMsgId", msg) + tag("OrgnlMsgNmId", name) + tag("OrgnlCreDtTm", created))
    return group + tag("OrgnlInstrId", instr) + tag("OrgnlEndToEndId", e2e) + tag("OrgnlTxId", tx) + tag("OrgnlUETR", uetr)


def reference(amount=None, date=None):
    inside = (f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>' if amount else "") + tag("IntrBkSttlmDt", date)
    return tag("OrgnlTxRef", inside or None)


def header(msg):
    return tag("MsgId", msg) + tag("CreDtTm", f"{day()}T00:00:02Z")


def verdict(status="ACCP", reasons="", about="", tail=""):
    body = tag("TxInfAndSts", about + tag("TxSts", status) + reasons + tail)
    return document("pacs.002.001.10", "FIToFIPmtStsRpt", tag("GrpHdr", header("v1")) + body)


def inquiry(about):
    return document("pacs.028.001.03", "FIToFIPmtStsReq", tag("GrpHdr", header("q1")) + tag("TxInf", about))


def giving_back(about, amount, *, rtr="r1", msg="rm1", first_amount=None, first_date=None, date=None, source=None, to=None, tail=""):
    head = header(msg) + tag("NbOfTxs", 1) + "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
    body = tag("RtrId", rtr) + about
    body += f'<OrgnlIntrBkSttlmAmt Ccy="EUR">{first_amount}</OrgnlIntrBkSttlmAmt>' if first_amount else ""
    body += tag("OrgnlIntrBkSttlmDt", first_date) + f'<RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>'
    body += tag("IntrBkSttlmDt", date or day()) + agent("InstgAgt", source) + agent("InstdAgt", to)
    body += "<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>" + tail
    return document("pacs.004.001.10", "PmtRtr", tag("GrpHdr", head) + tag("TxInf", body))


class Bank:
    def __init__(self, kernel, program=PROGRAM):
        self.kernel, self.name, self.cursor, self.worker = kernel, kernel.name, "", None
        pathlib.Path("banks.toml").write_text("".join(f'{name} = ["{bic}"]\n' for name, bic in BICS.items()))
        pathlib.Path("secret").touch(0o600)
        pathlib.Path("secret").write_text(SECRET)
        kernel.call(kernel.ledger, "open_accounts", ACCOUNT, 1, 0, True)
        kernel.call(kernel.bank, "use_core", ACCOUNT)
        self.core = Ref(kernel.call(kernel.bank, "core"))
        self.start(program)

    def start(self, program=PROGRAM, *more):
        if self.worker:
            self.worker.kill()
        copy = self.kernel.leader()
        url = f"http://{copy.ip}:{copy.port + 1}/v1/refs/{self.core['$ref']}"
        words = [program, "worker", "iso20022", url, "--banks", "banks.toml", "--secret", "secret", "--listen", "127.0.0.1:0"]
        with open(f"{self.name}-worker.log", "a") as log:
            self.worker = subprocess.Popen([*words, *more], stdout=subprocess.PIPE, stderr=log, text=True)
        self.url = self.worker.stdout.readline().split()[-1]

    def balance(self, account=ACCOUNT):
        return self.kernel.call(self.kernel.ledger, "balance", account)["balance"]

    def references(self):
        """The `AcctSvcrRef` of each entry in its statement."""
        status, answer = self.ask("/statement", since=f"{day(-1)}T00:00:00Z", before=f"{day(2)}T00:00:00Z")
        return status == 200 and [text(it, "AcctSvcrRef") for it in answer.findall(".//{*}Ntry")]

    def ask(self, path, body=None, **query):
        query = urllib.parse.urlencode({name: it for name, it in query.items() if it is not None})
        body = body.encode() if isinstance(body, str) else body
        request = urllib.request.Request(f"{self.url}{path}?{query}", body, {"Authorization": f"Bearer {SECRET}"})
        try:
            response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=70)
        except urllib.error.HTTPError as refusal:
            response = refusal
        return response.status, ET.fromstring(response.read())

    def post(self, body, key=None):
        return self.ask("/messages", body, key=key)

    def page(self):
        status, page = self.ask("/messages", after=self.cursor)
        assert status == 200, show(page)
        self.cursor = page.get("next")
        return list(page)

    def offer(self):
        return must(lambda: [it for it in self.page() if it.get("event") == "offered"], "an offer", 30)[-1]

    def send(self, message, to, answer=None, key=None):
        """`to` answers the offer by its key. Returns the sender's status and answer, and the offer, if one was made."""
        sent = POOL.submit(self.post, message, key)
        wait([sent], 1.0)
        offer = None
        if not sent.done():
            offer = to.offer()
            to.post(answer or verdict(), offer.get("key"))
        return *sent.result(), offer

    def pay(self, message, to):
        status, answer, offer = self.send(message, to)
        assert (status, text(answer, "TxSts")) == (200, "ACSC"), show(answer)
        return offer


def said(status, answer):
    parts = [text(answer, it) for it in ("TxSts", "Rsn/Cd", "Rsn/Prtry", "RjctgPtyRsn", "RsnDesc", "AddtlInf")]
    return " ".join([str(status), *filter(None, parts)])
