//! A silent peer whose machine still takes our bytes may only be short of time, and a new handshake would take more of it.
//!
//! So its connection is kept, and is sent no more entries until it is heard. But it may also be paused for good, or behind a
//! relay that has lost it. So it is dialled just as if the connection had closed, and a dial that gets through takes its place.

use vatkeep_link::ConnId;
use vatkeep_wire::KernelId;

use crate::{Action, Closing, Engine};

impl Engine {
    pub fn excuse(&mut self, conn: ConnId) {
        let Some(session) = self.sessions.get_mut(&conn).filter(|it| it.link.is_about_to_expire()) else {
            return;
        };
        session.link.excuse();
        let (peer, state) = (session.peer, &mut self.peers[&session.peer]);
        // One whose handshakes keep being late is not helped by more of them.
        let is_late_again =
            state.dialled == Some(conn) && std::mem::replace(&mut state.was_late_to_greet, true);
        if [state.live, state.dialled].contains(&Some(conn)) && !is_late_again {
            self.dialler.retry(self.now_us, peer, true);
            self.dialler.schedule(peer, Some(self.now_us + self.options.links.tick_ms * 1000));
        }
    }

    /// Before its link takes what has come.
    pub(crate) fn end_excuse(&mut self, conn: ConnId) {
        let Some(session) = self.sessions.get(&conn).filter(|it| it.link.is_excused()) else { return };
        let (peer, state) = (session.peer, &self.peers[&session.peer]);
        if state.live == Some(conn) {
            self.dialler.connected(peer);
            self.actions.push_back(Action::Connected(conn, peer));
            self.is_ready = true;
            self.visit(conn);
        } else if state.dialled == Some(conn) {
            self.dialler.engage(peer);
        }
    }

    /// A dial of the peer, or by it, has got through.
    pub(crate) fn close_excused(&mut self, peer: KernelId) {
        let conns = self.peers.get(&peer).map_or([None; 2], |state| [state.live, state.dialled]);
        for conn in conns.into_iter().flatten() {
            if self.sessions[&conn].link.is_excused() {
                self.counters.silent_links += 1;
                self.close(conn, Closing::Replaced);
            }
        }
    }
}
