apiVersion: v2
name: vatkeep
description: One Vatkeep kernel, as three copies
version: 0.8.0
appVersion: 0.8.0
