use std::{fs, os::unix::fs::PermissionsExt};

use tempfile::TempDir;
use tokio::{io::AsyncWriteExt, net::UnixStream};
use vatkeep_api::admin::{AdminAnswer, read_frame};
use vatkeep_client::Code;
use vatkeep_gateway::{BindError, Gateway, Input, Role};
use vatkeep_kernel::{
    Reply, Request,
    admin::{AdminError, Answer, Command, SEND_THE_MODULE},
};

use crate::stage::{Stage, TARGET, config};

#[tokio::test]
async fn a_deploy_carries_its_module_even_through_a_very_long_path() {
    let directory = TempDir::new().unwrap();
    let deep = directory.path().join("d".repeat(200));
    fs::create_dir(&deep).unwrap();
    let mut stage = Stage::with(|config| config.admin_socket = deep.join("admin.sock"));
    assert_eq!(fs::metadata(stage.admin.socket()).unwrap().permissions().mode() & 0o777, 0o600);

    let (admin, module) = (stage.admin.clone(), vec![7; 1 << 20]);
    let reply = Reply::Admin(Ok(Answer::Url(TARGET.0)).into());
    let kernel = async {
        stage.answer(Reply::Admin(Err(AdminError(SEND_THE_MODULE.into())).into())).await;
        stage.answer(reply).await
    };
    let (root, request) = tokio::join!(admin.deploy("ledger", &module, &()), kernel);
    assert_eq!(root, Ok(TARGET));
    let Request::By(by) = request else { panic!("expected an operator") };
    let Request::Admin(command) = by.1 else { panic!("expected a command") };
    assert!(matches!(*command, Command::Deploy { module: sent, .. } if sent == module));
}

#[tokio::test]
async fn the_kernels_refusal_reaches_the_operator() {
    let mut stage = Stage::new();
    let admin = stage.admin.clone();
    let (root, _) =
        tokio::join!(admin.root("x"), stage.answer(Reply::Admin(Err(AdminError("no vat".into())).into())));
    let error = root.unwrap_err();
    assert_eq!((error.code, &*error.message), (Code::AdminRefused, "no vat"));
}

#[tokio::test]
async fn a_follower_answers_the_nodes_commands_and_not_the_kernels() {
    let stage = Stage::new();
    stage.port.set_role(Role::Follower { leader: Some("http://127.0.0.1:1".into()) });
    assert_eq!(stage.admin.links().await, Ok(Vec::new()));
    assert_eq!(stage.admin.status().await.unwrap_err().code, Code::NotLeader);
}

#[tokio::test]
async fn an_audit_is_cancelled_when_its_operator_leaves() {
    let mut stage = Stage::new();
    let admin = stage.admin.clone();
    let audit = tokio::spawn(async move { admin.audit(None, false).await });
    let (id, _) = stage.request().await;
    audit.abort();
    assert!(matches!(stage.input().await, Input::Cancel(cancelled) if cancelled == id));
}

#[tokio::test]
async fn a_malformed_frame_is_explained() {
    let stage = Stage::new();
    for frame in [&b"\x09"[..], b"\x01\xff\xff\xff\xff", b"\x01\0\0\0\x01\xff"] {
        let mut socket = UnixStream::connect(stage.admin.socket()).await.unwrap();
        socket.write_all(frame).await.unwrap();
        assert!(matches!(
            read_frame(&mut socket).await,
            Ok(AdminAnswer::Failed { code: Code::BadRequest, .. })
        ));
    }
}

#[test]
fn a_socket_is_replaced_only_if_no_one_serves_it() {
    let directory = TempDir::new().unwrap();
    let first = Gateway::bind(config(&directory)).unwrap();
    assert!(matches!(Gateway::bind(config(&directory)), Err(BindError::AdminSocket(..))));
    drop(first);
    Gateway::bind(config(&directory)).unwrap();
}
