# The Debian package. packaging/dist sets the variables, and runs nfpm in the project's root.
name: layermesh
version: ${VERSION}
arch: ${ARCH}
section: video
priority: optional
maintainer: The layermesh authors <authors@layermesh.invalid>
license: Apache-2.0
description: |
  peer-to-peer mesh for layered live video
  Sends live video to a crowd from one modest uplink: viewers open a link,
  and their browsers pass the stream on to each other. This package has the
  program, and services for an origin, an encoder, a relay and a tracker.
depends: [adduser, ca-certificates]
recommends: [ffmpeg (>= 7:5.1)] # only the encoder needs it
suggests: [coturn]

contents:
  - { src: "bin/linux-${ARCH}/layermesh", dst: /usr/bin/layermesh, expand: true }
  - { src: packaging/systemd/*.service, dst: /lib/systemd/system/ }
  - { src: packaging/etc/origin.toml, dst: /etc/layermesh/origin.toml, type: config }
  # These may come to hold a passphrase or a ticket.
  - { src: packaging/etc/*.env, dst: /etc/layermesh/, type: config, file_info: { mode: 0600 } }
  - { src: LICENSE, dst: /usr/share/doc/layermesh/copyright }
  - { src: ./*.md, dst: /usr/share/doc/layermesh/ }
  - { src: docs, dst: /usr/share/doc/layermesh/docs, type: tree }
  - { src: packaging/monitoring, dst: /usr/share/layermesh/monitoring, type: tree }
  - { src: packaging/helm, dst: /usr/share/layermesh/helm, type: tree }

scripts:
  postinstall: packaging/debian/postinst
  preremove: packaging/debian/prerm
  postremove: packaging/debian/postrm
