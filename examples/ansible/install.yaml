# Installs a cluster on the hosts of its inventory. Run it on the administrator's machine:
#
#   ansible-playbook install.yaml -e archive=bumpless-0.2.0.tar.gz -e nodes=inventory.yaml -e cluster=site
#
# Run it again after `node add`, `node replace` or a `credential` command. It restarts no running node,
# and replaces no installed release.
- name: Create the cluster directory
  hosts: localhost
  gather_facts: false
  vars: &paths
    # Relative paths are relative to the shell's directory, not to this file.
    archive_path: "{{ [lookup('env', 'PWD'), archive] | path_join }}"
    nodes_path: "{{ [lookup('env', 'PWD'), nodes] | path_join }}"
    cluster_path: "{{ [lookup('env', 'PWD'), cluster] | path_join }}"
    bumpless_path: "{{ playbook_dir }}/../../bin/bumpless"
  tasks:
    - name: Issue the credentials
      ansible.builtin.command:
        argv: ["{{ bumpless_path }}", cluster, create, "{{ nodes_path }}", --cluster, "{{ cluster_path }}"]
        creates: "{{ cluster_path }}/cluster.properties"

    - name: List the hosts that have a node
      ansible.builtin.find:
        paths: "{{ cluster_path }}/hosts"
        patterns: bumpless-*.service
        recurse: true
        depth: 2
      register: unit_files

    - name: Add those hosts
      ansible.builtin.add_host:
        name: "{{ item.path | dirname | basename }}"
        groups: bumpless
      loop: "{{ unit_files.files }}"
      loop_control: {label: "{{ item.path | basename }}"}
      changed_when: false

- name: Install and start the nodes
  hosts: bumpless
  become: true
  gather_facts: false
  vars:
    <<: *paths
    bundle_path: "{{ cluster_path }}/hosts/{{ inventory_hostname }}"
    units: "{{ query('fileglob', bundle_path ~ '/bumpless-*.service') | map('basename') | sort }}"
  tasks:
    - name: Create the user
      ansible.builtin.user: {name: bumpless, system: true, create_home: false, shell: /usr/sbin/nologin}

    - name: Create the directories
      ansible.builtin.file: {path: "{{ item }}", state: directory, mode: "0755"}
      loop: [/opt/bumpless, /etc/bumpless]

    - name: Unpack the release
      ansible.builtin.unarchive:
        src: "{{ archive_path }}"
        dest: /opt/bumpless
        extra_opts: [--strip-components=1]
        creates: /opt/bumpless/bin/bumpless-node

    # A running node adopts the cluster file at once, so the credentials that it needs come first.
    - name: Copy the credentials
      ansible.builtin.copy:
        src: "{{ bundle_path }}/credentials"
        dest: /etc/bumpless/
        owner: bumpless
        mode: "0600"
        directory_mode: "0700"
      diff: false

    - name: Copy the cluster file and the units
      ansible.builtin.copy: {src: "{{ bundle_path }}/{{ item }}", dest: /etc/bumpless/, mode: "0644"}
      loop: "{{ ['cluster.properties'] + units }}"

    - name: Find the units that are not enabled
      ansible.builtin.command:
        argv: [systemctl, is-enabled, "{{ item }}"]
      loop: "{{ units }}"
      register: enablement
      changed_when: false
      failed_when: false

    - name: Check the host
      ansible.builtin.command:
        argv: [/opt/bumpless/bin/bumpless, doctor, --cluster, /etc/bumpless, --data, /var/lib]
      changed_when: false
      when: enablement.results | rejectattr('rc', 'eq', 0) | list | length == units | length

    # A node that an operator has stopped for maintenance stays stopped.
    - name: Enable and start the new nodes
      ansible.builtin.command:
        argv: [systemctl, enable, --now, "/etc/bumpless/{{ item.item }}"]
      loop: "{{ enablement.results | rejectattr('rc', 'eq', 0) | list }}"
      loop_control: {label: "{{ item.item }}"}
      changed_when: true

- name: Check the cluster
  hosts: localhost
  gather_facts: false
  vars: *paths
  tasks:
    - name: Renew the nodes' certificates from this machine
      ansible.builtin.cron:
        name: "bumpless credential renew {{ cluster_path }}"
        special_time: hourly
        job: "{{ bumpless_path | realpath | quote }} credential renew --cluster {{ cluster_path | quote }}"

    - name: Wait until every node that is not drained is up
      ansible.builtin.command:
        argv: ["{{ bumpless_path }}", status, --json, --cluster, "{{ cluster_path }}"]
      register: status
      until: >-
        status.stdout is match('{') and
        (status.stdout | from_json).nodes | rejectattr('is_up') | rejectattr('is_drained') | list | length == 0
      retries: 30
      delay: 4
      changed_when: false
      failed_when: status.stdout is not match('{')
