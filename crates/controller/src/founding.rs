//! The controller's part in a [founding](pagegate_protocol::founding), before it runs.

use std::sync::Arc;

use pagegate_protocol::founding::Founding;
use pagegate_protocol::{ClusterMap, codec};

use crate::message::{ControllerStatus, Message, OperatorRequest, Phase, Refusal};
use crate::raft::file::{FormatError, StateFile};
use crate::raft::state::State;

/// Returns the state file of a first voter. Each cluster id has a Raft group of its own.
pub fn encode_first_state_file(founding: &Founding) -> Vec<u8> {
    let mut state = State::build(founding.map.clone(), founding.voters.clone(), 0, 0);
    state.machine.next_node_id = state.machine.next_node_id.max(founding.next_node_id);
    StateFile { state: Some(Arc::new(state)), ..StateFile::default() }.encode()
}

/// Returns a number above the id of every node that `state_file` has known.
pub fn read_next_node_id(state_file: Option<&[u8]>) -> Result<u32, FormatError> {
    match state_file.map(StateFile::decode) {
        None | Some(Err(FormatError::Damaged)) => Ok(0),
        Some(file) => Ok(file?.state.map_or(0, |state| state.build_last_machine().next_node_id)),
    }
}

/// Answers the payload of a `Request::Controller` for a node that is in standby for `reason`.
pub fn answer_in_standby(mut payload: &[u8], seeds: Arc<ClusterMap>, reason: String) -> Vec<u8> {
    let result = match codec::decode_next(&mut payload) {
        Ok(Message::Operator(OperatorRequest::GetStatus)) => Ok(codec::encode(&ControllerStatus {
            map: seeds,
            phase: Phase::Inactive,
            leader: None,
            duplicated_ids: Vec::new(),
        })),
        _ => Err(Refusal::Unavailable(reason)),
    };
    codec::encode(&result)
}
