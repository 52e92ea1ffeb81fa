# A call whose key was unknown ran when a cut healed

- **Found by:** the check of clients' records (case record/14; row 4.4).
- **How it showed:** Clients sent a settlement during a cut and closed their sockets. Each key was then `UnknownKey`, and each settlement paid once the clients' systems had delivered it.
- **Cause:** A system goes on sending after an orderly close, and the kernel cannot know of a request that has not reached it.
- **Fix:** None, since no promise is broken. Each key gave one outcome, and each call ran once. The look-up said `in_doubt`, which was true, and the manual says that `UnknownKey` does not prove that a try will never run, and that hanging up does not stop a call. A client ends its doubt by repeating the call under its key. A look-up that closed an unknown key would refuse the first try of any call whose look-up overtook it, and the repeat that the manual asks for. The libraries reset what they give up, and with that none paid.
- **Test:** None.
- **Cost:** None.
