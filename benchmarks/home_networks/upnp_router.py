"""A mock of a router's UPnP service. It runs in a router's namespace, and keeps its mappings in nftables."""

import asyncio
import json
import socket
import subprocess
import xml.etree.ElementTree as ET

from aiohttp import web

ADDRESS, SEARCH_ADDRESS = ("192.168.1.1", 5000), ("239.255.255.250", 1900)
DEVICE_TYPE = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
SERVICE_TYPE = "urn:schemas-upnp-org:service:WANIPConnection:1"
KEY = ["RemoteHost", "ExternalPort", "Protocol"]
VALUE = ["InternalPort", "InternalClient", "Enabled", "PortMappingDescription", "LeaseDuration"]
ACTIONS = {  # Their inputs and outputs.
    "GetExternalIPAddress": ([], ["ExternalIPAddress"]),
    "AddPortMapping": (KEY + VALUE, []),
    "GetSpecificPortMappingEntry": (KEY, VALUE),
    "DeletePortMapping": (KEY, []),
}
TYPES = {"ExternalPort": "ui2", "InternalPort": "ui2", "Enabled": "boolean", "LeaseDuration": "ui4"}
DEVICE = f"""<root xmlns="urn:schemas-upnp-org:device-1-0"><device><deviceType>{DEVICE_TYPE}</deviceType>
<UDN>uuid:router</UDN><deviceList><device><deviceType>urn:schemas-upnp-org:device:WANConnectionDevice:1</deviceType>
<UDN>uuid:wan</UDN><serviceList><service><serviceType>{SERVICE_TYPE}</serviceType><serviceId>wan</serviceId>
<SCPDURL>/service</SCPDURL><controlURL>/control</controlURL><eventSubURL>/events</eventSubURL></service></serviceList>
</device></deviceList></device></root>"""
mappings: dict[str, dict[str, str]] = {}  # By external port.


def describe_service() -> str:
    actions = variables = ""
    for action, lists in ACTIONS.items():
        arguments = "".join(
            f"<argument><name>New{name}</name><direction>{direction}</direction>"
            f"<relatedStateVariable>{name}</relatedStateVariable></argument>"
            for direction, names in zip(("in", "out"), lists, strict=True)
            for name in names
        )
        actions += f"<action><name>{action}</name><argumentList>{arguments}</argumentList></action>"
    for name in (*KEY, *VALUE, "ExternalIPAddress"):
        variables += (
            f"<stateVariable><name>{name}</name><dataType>{TYPES.get(name, 'string')}</dataType></stateVariable>"
        )
    content = f"<actionList>{actions}</actionList><serviceStateTable>{variables}</serviceStateTable>"
    return f'<scpd xmlns="urn:schemas-upnp-org:service-1-0">{content}</scpd>'


def apply_mappings() -> None:
    rules = ["flush chain inet router mappings"] + [
        f"add rule inet router mappings iifname wan tcp dport {port} "
        f"dnat ip to {each['InternalClient']}:{each['InternalPort']}"
        for port, each in mappings.items()
    ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


async def run_action(request: web.Request) -> web.Response:
    call = ET.fromstring(await request.text())[0][0]
    action, values = call.tag.partition("}")[2], {each.tag.removeprefix("New"): each.text or "" for each in call}
    if action == "GetExternalIPAddress":
        (device,) = json.loads(subprocess.check_output(["ip", "-json", "-4", "address", "show", "wan"]))
        values = {"ExternalIPAddress": device["addr_info"][0]["local"]}
    elif action == "AddPortMapping":
        mappings[values["ExternalPort"]] = values
    elif not (values := mappings.get(values["ExternalPort"])):
        return web.Response(status=500)
    elif action == "DeletePortMapping":
        del mappings[values["ExternalPort"]]
    apply_mappings()
    outputs = "".join(f"<New{name}>{values[name]}</New{name}>" for name in ACTIONS[action][1])
    body = f'<s:Body><u:{action}Response xmlns:u="{SERVICE_TYPE}">{outputs}</u:{action}Response></s:Body>'
    return web.Response(text=f'<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/">{body}</s:Envelope>')


async def get_description(request: web.Request) -> web.Response:
    return web.Response(text=DEVICE if request.path == "/device" else describe_service())


async def main() -> None:
    apply_mappings()
    application = web.Application()
    application.add_routes([web.post("/control", run_action), web.get("/{name}", get_description)])
    await (runner := web.AppRunner(application)).setup()
    await web.TCPSite(runner, *ADDRESS).start()
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(SEARCH_ADDRESS)
    group = socket.inet_aton(SEARCH_ADDRESS[0]) + socket.inet_aton(ADDRESS[0])
    listener.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group)
    listener.setblocking(False)
    location = "http://{}:{}/device".format(*ADDRESS)
    answer = f"HTTP/1.1 200 OK\r\nST: {DEVICE_TYPE}\r\nUSN: uuid:router::{DEVICE_TYPE}\r\nLOCATION: {location}\r\n\r\n"
    while True:
        _, sender = await asyncio.get_running_loop().sock_recvfrom(listener, 2048)
        listener.sendto(answer.encode(), sender)


if __name__ == "__main__":
    asyncio.run(main())
